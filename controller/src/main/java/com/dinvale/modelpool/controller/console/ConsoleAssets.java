package com.dinvale.modelpool.controller.console;

import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.HttpReply;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the console's files under {@code /ui/}. They hold no data of the pool, so they need no token. */
public final class ConsoleAssets implements HttpHandler {
    /** The version is that of the dependency in pom.xml. */
    private static final String CHART_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

    private static final Pattern FILE_PATH =
            Pattern.compile("/ui/((?:uPlot\\.(?:esm|min)|[a-z-]+)\\.(html|js|css|svg))");
    private static final Map<String, String> TYPES_BY_EXTENSION =
            Map.of("html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

    /** With Trusted Types, the browser refuses to parse any string as HTML, so names and logs stay text. */
    private static final String SECURITY_POLICY = "default-src 'self'; base-uri 'none'; form-action 'none';"
            + " frame-ancestors 'none'; require-trusted-types-for 'script'";

    private final HttpHandler next;
    private final Map<String, byte[]> filesByName = new ConcurrentHashMap<>();

    /** {@code next} gets the calls for other paths. */
    public ConsoleAssets(HttpHandler next) {
        this.next = next;
    }

    @Override
    public CompletableFuture<FullHttpResponse> handleCall(HttpCall call) {
        FullHttpResponse response =
                call.method().equals(HttpMethod.GET) ? findResponse(call.uri().rawPath()) : null;
        return response == null ? next.handleCall(call) : CompletableFuture.completedFuture(response);
    }

    private @Nullable FullHttpResponse findResponse(String path) {
        if (path.equals("/ui")) {
            FullHttpResponse redirect = HttpReply.createResponse(302, "text/plain", new byte[0]);
            redirect.headers().set(HttpHeaderNames.LOCATION, "ui/");
            return redirect;
        }
        Matcher file = FILE_PATH.matcher(path.equals("/ui/") ? "/ui/index.html" : path);
        byte[] content = file.matches() ? filesByName.computeIfAbsent(file.group(1), ConsoleAssets::readFile) : null;
        if (content == null) {
            return null;
        }
        FullHttpResponse response =
                HttpReply.createResponse(200, TYPES_BY_EXTENSION.get(file.group(2)) + "; charset=utf-8", content);
        response.headers()
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, SECURITY_POLICY)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-cache")
                .set("x-content-type-options", "nosniff");
        return response;
    }

    private static byte @Nullable [] readFile(String name) {
        try (InputStream stream =
                ConsoleAssets.class.getResourceAsStream((name.startsWith("uPlot") ? CHART_DIRECTORY : "/ui/") + name)) {
            return stream == null ? null : stream.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the console's file " + name, e);
        }
    }
}
