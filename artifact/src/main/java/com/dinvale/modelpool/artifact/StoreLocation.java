package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.InvalidInputException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the artifacts are: {@code http(s)://HOST:PORT} for each bundled store, or one {@code s3://BUCKET/PREFIX}.
 *
 * @param s3Endpoint null for Amazon S3
 * @param s3CredentialsFile null for the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
 */
public record StoreLocation(
        List<URI> urls,
        @Nullable URI s3Endpoint,
        String s3Region,
        @Nullable Path s3CredentialsFile) {
    public static final String DEFAULT_REGION = "us-east-1";

    /** {@code url} may list several bundled stores, separated by commas. */
    public static StoreLocation parseLocation(String url) {
        return parseLocation(url, null, DEFAULT_REGION, null);
    }

    public static StoreLocation parseLocation(
            String url, @Nullable String s3Endpoint, String s3Region, @Nullable Path s3CredentialsFile) {
        List<URI> urls = Stream.of(url.split(",", -1))
                .map(text -> parseUrl(text, true))
                .distinct()
                .toList();
        if (urls.size() > 1 && urls.stream().anyMatch(each -> each.getScheme().equals("s3"))) {
            throw new InvalidInputException("--store has " + urls.size() + " URLs; an s3:// URL must be the only one");
        }
        return new StoreLocation(
                urls, s3Endpoint == null ? null : parseUrl(s3Endpoint, false), s3Region, s3CredentialsFile);
    }

    private static URI parseUrl(String text, boolean s3Allowed) {
        String message = "store URL '" + text.replaceAll("//.*@", "//...@") + "' is not http(s)://HOST:PORT"
                + (s3Allowed ? " or s3://BUCKET/PREFIX" : "");
        try {
            URI url = new URI(text.strip().replaceAll("/+$", ""));
            String scheme = Objects.requireNonNullElse(url.getScheme(), "").toLowerCase(Locale.ROOT);
            // A bucket name such as models.2027 is no valid host name, so URI keeps it only as the authority.
            boolean valid = scheme.equals("s3")
                    ? s3Allowed
                            && Objects.requireNonNullElse(url.getAuthority(), "")
                                    .matches("[A-Za-z0-9._-]+")
                    : scheme.matches("https?")
                            && "".equals(url.getPath())
                            && url.getHost() != null
                            && url.getPort() <= 65535;
            if (!valid || url.getUserInfo() != null || url.getQuery() != null || url.getFragment() != null) {
                throw new InvalidInputException(message);
            }
            return new URI(scheme, url.getAuthority(), url.getPath(), null, null);
        } catch (URISyntaxException e) {
            throw new InvalidInputException(message, e);
        }
    }

    /** Returns the value of {@code --store}. */
    public String formatUrls() {
        return urls.stream().map(URI::toString).collect(Collectors.joining(","));
    }

    /** Returns the only URL of an S3 store. */
    public URI getBucketUrl() {
        return urls.getFirst();
    }

    public boolean isS3() {
        return urls.getFirst().getScheme().equals("s3");
    }
}
