package com.dinvale.modelpool.controller.admin;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the handler of a method and a path. */
public final class RouteTable implements AdminRoutes {
    private final List<Route> routes = new ArrayList<>();

    private record Route(String method, List<String> segments, Handler handler, boolean large) {}

    /** A handler, with the query parameters and the variables of its pattern. */
    record Match(Handler handler, Map<String, String> parameters, boolean large) {}

    @Override
    public void addRoute(String method, String pattern, Handler handler) {
        QueryStringDecoder uri = new QueryStringDecoder(pattern);
        List<String> segments = List.of(uri.path().split("/", -1));
        Stream<String> variableNames =
                segments.stream().filter(segment -> segment.startsWith("{")).map(RouteTable::getVariableName);
        List<String> names =
                Stream.concat(variableNames, uri.parameters().keySet().stream()).toList();
        Handler checkedHandler = request -> {
            request.checkParameters(names);
            return handler.handleRequest(request);
        };
        routes.add(new Route(method, segments, method.equals("GET") ? handler : checkedHandler, false));
    }

    private static String getVariableName(String segment) {
        return segment.substring(1, segment.length() - 1);
    }

    @Override
    public void addLargeQuery(String pattern, Handler handler) {
        routes.add(new Route("GET", List.of(pattern.split("/", -1)), handler, true));
    }

    @Nullable
    Match findRoute(String method, QueryStringDecoder uri) {
        for (Route route : routes) {
            Map<String, String> variables = route.method().equals(method) ? matchPath(route, uri) : null;
            if (variables != null) {
                uri.parameters().forEach((name, values) -> variables.putIfAbsent(name, values.getLast()));
                return new Match(route.handler(), variables, route.large());
            }
        }
        return null;
    }

    /** Returns the methods that have a route for the path. */
    Set<String> findMethods(QueryStringDecoder uri) {
        Set<String> methods = new TreeSet<>();
        routes.stream().filter(route -> matchPath(route, uri) != null).forEach(route -> methods.add(route.method()));
        return methods;
    }

    private static @Nullable Map<String, String> matchPath(Route route, QueryStringDecoder uri) {
        String[] segments = uri.path().split("/", -1);
        if (segments.length != route.segments().size()) {
            return null;
        }
        Map<String, String> variables = new HashMap<>();
        for (int index = 0; index < segments.length; index++) {
            String expected = route.segments().get(index);
            if (expected.startsWith("{") && !segments[index].isEmpty()) {
                variables.put(getVariableName(expected), segments[index]);
            } else if (!expected.equals(segments[index])) {
                return null;
            }
        }
        return variables;
    }
}
