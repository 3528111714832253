package com.dinvale.modelpool.client;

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
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** Creates the TLS contexts of connections to gateways. */
final class TlsContexts {
    private static final ApplicationProtocolConfig HTTP2 = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2);

    private TlsContexts() {}

    /** Uses BoringSSL where its native library is on the class path, and the JDK's TLS on other platforms. */
    static SslContext createContext(Path authorityFile) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(authorityFile.toFile())
                    .applicationProtocolConfig(HTTP2)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new InvalidInputException("cannot read certificates from " + authorityFile + ": " + e, e);
        }
    }

    static SslContext wrapContext(SSLContext context) {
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
