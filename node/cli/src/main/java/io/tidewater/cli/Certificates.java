package io.tidewater.cli;

import io.netty.util.NetUtil;
import io.tidewater.server.security.SecretFiles;
import io.tidewater.server.security.Tls;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.CertException;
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
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;

/** A cluster's own certificate authority, in a folder, with a subfolder for each node. */
final class Certificates {
  static final String AUTHORITY_KEY = "ca-key.pem";
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);

  private final Path folder;

  /** Several, while one authority replaces another. */
  private final List<X509CertificateHolder> trusted;

  private final X509CertificateHolder authority;
  private final PrivateKey authorityKey;

  private Certificates(Path folder) throws IOException {
    this.folder = folder;
    trusted = read(folder.resolve(Tls.AUTHORITY), X509CertificateHolder.class);
    authorityKey =
        new JcaPEMKeyConverter()
            .getPrivateKey(read(folder.resolve(AUTHORITY_KEY), PrivateKeyInfo.class).getFirst());
    authority = ownerOfKey();
  }

  private X509CertificateHolder ownerOfKey() throws IOException {
    X500Name name = new X500Name("CN=probe");
    X509CertificateHolder probe =
        sign(draft(name, name, newKeys().getPublic(), Duration.ZERO), authorityKey);
    for (X509CertificateHolder each : trusted) {
      if (isSignedBy(probe, each)) {
        return each;
      }
    }
    throw new UserError(
        folder.resolve(AUTHORITY_KEY) + " is not the key of any authority in " + Tls.AUTHORITY);
  }

  private static boolean isSignedBy(X509CertificateHolder signed, X509CertificateHolder signer) {
    try {
      return signed.isSignatureValid(new JcaContentVerifierProviderBuilder().build(signer));
    } catch (CertException | CertificateException | OperatorCreationException e) {
      // Its key is of another kind.
      return false;
    }
  }

  static Certificates openOrCreate(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(Tls.AUTHORITY))
        && !Files.exists(folder.resolve(AUTHORITY_KEY))) {
      create(folder, List.of());
    }
    return new Certificates(folder);
  }

  private static void create(Path folder, List<X509CertificateHolder> earlier) throws IOException {
    KeyPair keys = newKeys();
    X500Name name =
        new X500Name("CN=Tidewater authority " + Long.toHexString(new SecureRandom().nextLong()));
    X509v3CertificateBuilder draft =
        draft(name, name, keys.getPublic(), AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    List<X509CertificateHolder> all = new ArrayList<>(earlier);
    all.add(sign(draft, keys.getPrivate()));
    Files.createDirectories(folder);
    // A crash in between leaves the earlier key, and its authority among these.
    write(folder.resolve(Tls.AUTHORITY), all.toArray());
    writeKey(folder.resolve(AUTHORITY_KEY), keys.getPrivate());
  }

  /**
   * Returns the node's folder, which is named after its first host.
   *
   * @param hosts its names and addresses, with commas between; loopback is always added
   */
  Path issue(String hosts, Duration life) throws IOException {
    List<String> given = List.of(hosts.split(",", -1));
    GeneralName[] names =
        Stream.concat(given.stream(), Stream.of("localhost", "127.0.0.1", "::1"))
            .distinct()
            .map(Certificates::nameOf)
            .toArray(GeneralName[]::new);
    KeyPair keys = newKeys();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder draft =
        draft(authority.getSubject(), new X500Name("CN=" + Tls.NODE_NAME), keys.getPublic(), life)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                identifiers().createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    Path node = Files.createDirectories(folder.resolve(given.getFirst()));
    writeKey(node.resolve(Tls.KEY), keys.getPrivate());
    write(node.resolve(Tls.CERTIFICATE), sign(draft, authorityKey));
    write(node.resolve(Tls.AUTHORITY), trusted.toArray());
    copyRevokedTo(node);
    return node;
  }

  /** Adds the file's first certificate to those revoked. */
  void revoke(Path certificate) throws IOException {
    X509CertificateHolder revoked = read(certificate, X509CertificateHolder.class).getFirst();
    if (trusted.contains(revoked)
        || trusted.stream().noneMatch(each -> isSignedBy(revoked, each))) {
      throw new UserError(
          certificate + " is not a node's certificate from the authority in " + folder);
    }
    Path list = folder.resolve(Tls.REVOKED);
    Set<X509CertificateHolder> all = new LinkedHashSet<>();
    if (Files.exists(list)) {
      all.addAll(read(list, X509CertificateHolder.class));
    }
    all.add(revoked);
    write(list, all.toArray());
  }

  /** Gives every node's folder the authorities, and the revoked certificates. */
  void spreadTrust() throws IOException {
    for (Path node : nodeFolders()) {
      write(node.resolve(Tls.AUTHORITY), trusted.toArray());
      copyRevokedTo(node);
    }
  }

  private List<Path> nodeFolders() throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.filter(each -> Files.exists(each.resolve(Tls.CERTIFICATE))).toList();
    }
  }

  private void copyRevokedTo(Path node) throws IOException {
    Path list = folder.resolve(Tls.REVOKED);
    if (Files.exists(list)) {
      Files.copy(list, node.resolve(Tls.REVOKED), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /** Adds an authority beside the present one, which signs from now on. */
  static void addAuthority(Path folder) throws IOException {
    create(folder, new Certificates(folder).trusted);
  }

  /** Stops trusting every authority but the one that signs. */
  static void dropOldAuthorities(Path folder) throws IOException {
    var present = new Certificates(folder);
    for (Path node : present.nodeFolders()) {
      var own = read(node.resolve(Tls.CERTIFICATE), X509CertificateHolder.class).getFirst();
      if (!isSignedBy(own, present.authority)) {
        throw new UserError(
            node + " has a certificate of an old authority; renew it, or remove that folder");
      }
    }
    write(folder.resolve(Tls.AUTHORITY), present.authority);
  }

  private static GeneralName nameOf(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
      throw new UserError("'" + host + "' is not a host name or an IP address; leave out any port");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  /** Valid from yesterday, for the sake of machines whose clocks are behind. */
  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, Duration life) throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(Duration.ofDays(1))),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, identifiers().createSubjectKeyIdentifier(key));
  }

  private static JcaX509ExtensionUtils identifiers() throws IOException {
    try {
      return new JcaX509ExtensionUtils();
    } catch (GeneralSecurityException e) {
      throw new IOException("this JVM cannot name a key: " + e.getMessage(), e);
    }
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws IOException {
    try {
      return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign with " + AUTHORITY_KEY + ": " + e.getMessage(), e);
    }
  }

  private static KeyPair newKeys() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IOException("this JVM cannot make a key: " + e.getMessage(), e);
    }
  }

  private static <T> List<T> read(Path file, Class<T> type) throws IOException {
    // The parser would pass over whatever follows a byte order mark.
    String text = Files.readString(file).replace("\uFEFF", "");
    try (PEMParser pem = new PEMParser(new StringReader(text))) {
      List<T> found = new ArrayList<>();
      for (Object content; (content = pem.readObject()) != null; ) {
        if (type.isInstance(content)) {
          found.add(type.cast(content));
        }
      }
      if (found.isEmpty()) {
        throw new UserError(file + " was not made by `tidewater certs`");
      }
      return found;
    }
  }

  private static void writeKey(Path file, PrivateKey key) throws IOException {
    SecretFiles.write(file, pemOf(new JcaPKCS8Generator(key, null)));
  }

  static void write(Path file, Object... contents) throws IOException {
    Files.writeString(file, pemOf(contents));
  }

  private static String pemOf(Object... contents) throws IOException {
    var text = new StringWriter();
    try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
      for (Object content : contents) {
        pem.writeObject(content);
      }
    }
    return text.toString();
  }
}
