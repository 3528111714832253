package com.dinvale.modelpool.artifact.s3;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.artifact.StoreLocation;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/** Selects the proxy for an S3 server from {@code HTTPS_PROXY} and {@code NO_PROXY}. The SDK's own matches no domains. */
final class S3Proxy {
    private S3Proxy() {}

    /** Returns empty unless {@code HTTPS_PROXY} is set and the server uses HTTPS. An excluded server gets no proxy host. */
    static Optional<ProxyConfiguration> findConfiguration(StoreLocation location, Map<String, String> environment) {
        URI endpoint = location.s3Endpoint();
        String proxyUrl = getVariable(environment, "HTTPS_PROXY");
        if (proxyUrl.isEmpty() || (endpoint != null && endpoint.getScheme().equals("http"))) {
            return Optional.empty();
        }
        String host = endpoint != null
                ? endpoint.getHost()
                : location.getBucketUrl().getAuthority() + ".s3." + location.s3Region() + ".amazonaws.com";
        ProxyConfiguration.Builder configuration =
                ProxyConfiguration.builder().useEnvironmentVariableValues(false).useSystemPropertyValues(false);
        if (!isExcluded(host, getVariable(environment, "NO_PROXY"))) {
            URI proxy = parseProxy(proxyUrl);
            configuration.endpoint(
                    URI.create("http://" + proxy.getHost() + ":" + (proxy.getPort() < 0 ? 80 : proxy.getPort())));
            if (proxy.getUserInfo() != null) {
                String[] credentials = proxy.getUserInfo().split(":", 2);
                configuration.username(credentials[0]).password(credentials.length == 2 ? credentials[1] : "");
            }
        }
        return Optional.of(configuration.build());
    }

    private static String getVariable(Map<String, String> environment, String name) {
        return environment
                .getOrDefault(name.toLowerCase(Locale.ROOT), environment.getOrDefault(name, ""))
                .strip();
    }

    private static boolean isExcluded(String host, String exclusions) {
        String dottedHost = "." + host.toLowerCase(Locale.ROOT).replaceAll("[\\[\\]]", "");
        return Stream.of(exclusions.toLowerCase(Locale.ROOT).split("[,\\s]+", -1))
                .filter(entry -> !entry.isEmpty())
                .anyMatch(entry -> entry.equals("*") || dottedHost.endsWith(entry.replaceFirst("^\\*?\\.?", ".")));
    }

    @SuppressWarnings("UnusedException") // Its message would show the password.
    private static URI parseProxy(String text) {
        String message = "HTTPS_PROXY is not http://[USER:PASSWORD@]HOST:PORT";
        try {
            URI proxy = new URI(text.contains("://") ? text : "http://" + text);
            if (!"http".equalsIgnoreCase(proxy.getScheme()) || proxy.getHost() == null) {
                throw new InvalidInputException(message);
            }
            return proxy;
        } catch (URISyntaxException e) {
            throw new InvalidInputException(message);
        }
    }
}
