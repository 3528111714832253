package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority: {@code ca.crt} and {@code ca.key} in one directory. Keys are ECDSA P-256. */
public final class CertificateAuthority {
    private static final String AUTHORITY_KEY_FILE = "ca.key";
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
    /** Certificates are valid from this long ago, because clocks differ. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path certificateFile;
    private final Path keyFile;

    /** Opens the authority in {@code directory}, and creates it if neither of its files exists. */
    public CertificateAuthority(Path directory) {
        certificateFile = directory.resolve(TlsCredentials.AUTHORITY_FILE);
        keyFile = directory.resolve(AUTHORITY_KEY_FILE);
        // The certificate is written last.
        if (certificateFile.toFile().length() == 0) {
            createAuthority(directory, certificateFile, keyFile);
        }
    }

    /** Holds a lock, so that concurrent commands use one authority. */
    private static synchronized void createAuthority(Path directory, Path certificateFile, Path keyFile) {
        try (FileChannel lockFile = FileChannel.open(
                Files.createDirectories(directory).resolve(".lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)) {
            lockFile.lock();
            if (Files.exists(certificateFile) || Files.exists(keyFile)) {
                return;
            }
            KeyPair keys = generateKeys();
            X500Name name = new X500Name("CN=modelpool authority " + new BigInteger(48, RANDOM).toString(16));
            X509v3CertificateBuilder certificate = createBuilder(name, name, keys, AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writeCredentials(certificate, keys.getPrivate(), keys, certificateFile, keyFile);
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new OperationFailedException(
                    "cannot create a certificate authority in " + directory + ": " + ErrorMessages.describeError(e), e);
        }
    }

    public Path getCertificateFile() {
        return certificateFile;
    }

    /** Writes the three files of {@link TlsCredentials} to {@code outputDirectory}, for {@code hosts} (names or addresses). */
    public void issueCertificate(NodeRole role, List<String> hosts, Duration validity, Path outputDirectory) {
        try {
            PrivateKey authorityKey = new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class));
            List<X509Certificate> authorities = NodeIdentity.readCertificates(certificateFile.toFile());
            X509CertificateHolder authority = selectIssuer(authorities, authorityKey);
            KeyPair keys = generateKeys();
            X500Name subject = new X500NameBuilder()
                    .addRDN(BCStyle.OU, role.getLabel())
                    .addRDN(BCStyle.CN, "modelpool " + role.getLabel())
                    .build();
            X509v3CertificateBuilder certificate = createBuilder(authority.getSubject(), subject, keys, validity)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }));
            if (!hosts.isEmpty()) {
                certificate.addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(hosts.stream()
                                .map(CertificateAuthority::createName)
                                .toArray(GeneralName[]::new)));
            }
            Files.createDirectories(outputDirectory);
            Path trustedFile = outputDirectory.resolve(TlsCredentials.AUTHORITY_FILE);
            // During a rotation the node must go on trusting the other authority.
            if (trustedFile.toFile().length() == 0
                    || !NodeIdentity.readCertificates(trustedFile.toFile()).containsAll(authorities)) {
                Files.writeString(trustedFile, Files.readString(certificateFile));
            }
            writeCredentials(
                    certificate,
                    authorityKey,
                    keys,
                    outputDirectory.resolve(TlsCredentials.CERTIFICATE_FILE),
                    outputDirectory.resolve(TlsCredentials.KEY_FILE));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new OperationFailedException(
                    "cannot issue a certificate to " + outputDirectory + ": " + ErrorMessages.describeError(e), e);
        }
    }

    private X509CertificateHolder selectIssuer(List<X509Certificate> authorities, PrivateKey key)
            throws GeneralSecurityException, IOException {
        for (X509Certificate authority : authorities) {
            if (NodeIdentity.isKeyOf(key, authority)) {
                return new X509CertificateHolder(authority.getEncoded());
            }
        }
        throw new InvalidInputException(keyFile + " is not the key of any certificate in " + certificateFile);
    }

    private static GeneralName createName(String host) {
        if (IPAddress.isValid(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
            throw new InvalidInputException("host '" + host + "' is not a DNS name or an IP address");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(CLOCK_TOLERANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static void writeCredentials(
            X509v3CertificateBuilder certificate,
            PrivateKey signingKey,
            KeyPair keys,
            Path certificateTarget,
            Path keyTarget)
            throws IOException, OperatorCreationException {
        String certificatePem =
                formatPem(certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)));
        SecretFiles.writeSecret(keyTarget, formatPem(new JcaPKCS8Generator(keys.getPrivate(), null)));
        SecretFiles.syncFile(Files.writeString(certificateTarget, certificatePem));
    }

    private static String formatPem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object value = parser.readObject();
            if (!type.isInstance(value)) {
                throw new InvalidInputException(
                        file + " does not start with a PEM block of type " + type.getSimpleName());
            }
            return type.cast(value);
        }
    }
}
