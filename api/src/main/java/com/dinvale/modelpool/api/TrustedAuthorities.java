package com.dinvale.modelpool.api;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Collection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** TLS for callers that have the cluster's authority file but no certificate of their own. */
public final class TrustedAuthorities {
    private TrustedAuthorities() {}

    public static SSLContext createClientContext(Path authorityFile) {
        try (InputStream input = Files.newInputStream(authorityFile)) {
            return createClientContext(CertificateFactory.getInstance("X.509").generateCertificates(input));
        } catch (IOException | GeneralSecurityException e) {
            throw new InvalidInputException(
                    "cannot read certificates from " + authorityFile + ": " + ErrorMessages.describeError(e), e);
        }
    }

    public static SSLContext createClientContext(Collection<? extends Certificate> authorities) {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate : authorities) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new OperationFailedException("cannot create a TLS context: " + ErrorMessages.describeError(e), e);
        }
    }
}
