package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** Creates the TLS contexts of connections to gateways. */
public final class TlsContexts {
    private static final ApplicationProtocolConfig HTTP2 = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2);

    private TlsContexts() {}

    /** Trusts the authorities in a PEM file as it is when a connection opens, so that they can be rotated. */
    public static Supplier<SslContext> trustAuthorityFile(Path authorityFile) {
        return new Supplier<>() {
            private long loadedTimestamp = authorityFile.toFile().lastModified();
            private SslContext context = createContext(authorityFile);

            @Override
            public synchronized SslContext get() {
                long timestamp = authorityFile.toFile().lastModified();
                // A program may delete the file once it has a client.
                if (timestamp != loadedTimestamp && timestamp != 0) {
                    context = createContext(authorityFile);
                    loadedTimestamp = timestamp;
                }
                return context;
            }
        };
    }

    /** Uses BoringSSL where its native library is on the class path, and the JDK's TLS on other platforms. */
    private static SslContext createContext(Path authorityFile) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(authorityFile.toFile())
                    .applicationProtocolConfig(HTTP2)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new InvalidInputException(
                    "cannot read certificates from " + authorityFile + ": " + ErrorMessages.describeError(e), e);
        }
    }

    public static SslContext wrapContext(SSLContext context) {
        return new JdkSslContext(
                context,
                true,
                List.of(context.getDefaultSSLParameters().getCipherSuites()),
                IdentityCipherSuiteFilter.INSTANCE,
                HTTP2,
                ClientAuth.NONE,
                context.getDefaultSSLParameters().getProtocols(),
                false);
    }
}
