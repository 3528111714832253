package com.dinvale.modelpool.transport;

import io.netty.handler.ssl.SslContext;
import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;

/** A node's private key and the certificate chain that belongs to it. */
final class NodeIdentity {
    private static final byte[] CHALLENGE = {1};

    private final PrivateKey key;
    private final List<X509Certificate> chain;

    /** Netty's PEM readers are open only to subclasses. */
    private abstract static class PemReader extends SslContext {
        static List<X509Certificate> readCertificates(File file) throws GeneralSecurityException {
            return List.of(toX509Certificates(file));
        }

        static NodeIdentity readFiles(File certificateFile, File keyFile) throws GeneralSecurityException, IOException {
            List<X509Certificate> chain = readCertificates(certificateFile);
            // Netty may return a key of Bouncy Castle, which the JDK's providers do not accept.
            KeyFactory factory =
                    KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm());
            return new NodeIdentity(
                    factory.generatePrivate(
                            new PKCS8EncodedKeySpec(toPrivateKey(keyFile, null).getEncoded())),
                    chain);
        }
    }

    private NodeIdentity(PrivateKey key, List<X509Certificate> chain) {
        this.key = key;
        this.chain = chain;
    }

    /** Throws if the files do not match, as is the case between the replacement of one and of the other. */
    static NodeIdentity readFiles(File certificateFile, File keyFile) throws GeneralSecurityException, IOException {
        NodeIdentity identity = PemReader.readFiles(certificateFile, keyFile);
        if (!isKeyOf(identity.key, identity.chain.getFirst())) {
            throw new InvalidKeyException(keyFile.getName() + " is not the key of " + certificateFile.getName());
        }
        if (identity.key instanceof ECKey curveKey
                && curveKey.getParams().getCurve().getField().getFieldSize() > 384) {
            throw new InvalidKeyException(
                    keyFile.getName() + " has a curve that no node accepts; use P-256, P-384 or RSA");
        }
        return identity;
    }

    static boolean isKeyOf(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        if (!key.getAlgorithm().equals(certificate.getPublicKey().getAlgorithm())) {
            return false;
        }
        Signature signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        signature.update(CHALLENGE);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        signature.update(CHALLENGE);
        return signature.verify(signed);
    }

    static List<X509Certificate> readCertificates(File file) throws GeneralSecurityException {
        return PemReader.readCertificates(file);
    }

    PrivateKey getKey() {
        return key;
    }

    List<X509Certificate> getChain() {
        return chain;
    }
}
