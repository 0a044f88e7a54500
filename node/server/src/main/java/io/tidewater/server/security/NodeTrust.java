package io.tidewater.server.security;

import java.net.Socket;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Which of the authority's certificates are nodes'. An authority may serve a whole company, so its
 * signature is not enough.
 *
 * @param ownSubject that of this node's certificate
 */
record NodeTrust(X500Principal ownSubject, Set<PublicKey> revoked) {
  /** Null if it is a node's. */
  @Nullable String objectionTo(X509Certificate certificate) {
    X500Principal subject = certificate.getSubjectX500Principal();
    if (revoked.contains(certificate.getPublicKey())) {
      return "the certificate is revoked in " + Tls.REVOKED;
    }
    return namesNode(subject) || (subject.equals(ownSubject) && !subject.getName().isEmpty())
        ? null
        : "the certificate is not a node's, as its subject has neither OU nor CN " + Tls.NODE_NAME;
  }

  private static boolean namesNode(X500Principal subject) {
    try {
      return new LdapName(subject.getName())
          .getRdns().stream()
              .anyMatch(part ->
                  List.of("CN", "OU").contains(part.getType())
                      && part.getValue().equals(Tls.NODE_NAME));
    } catch (InvalidNameException e) {
      return false;
    }
  }

  /** For dialling, where the check must come before this node sends the cluster's secret. */
  X509ExtendedTrustManager narrow(X509ExtendedTrustManager byAuthority) {
    return new X509ExtendedTrustManager() {
      @Override
      public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
          throws CertificateException {
        byAuthority.checkServerTrusted(chain, type, engine);
        String objection = objectionTo(chain[0]);
        if (objection != null) {
          throw new CertificateException(objection);
        }
      }

      @Override
      public X509Certificate[] getAcceptedIssuers() {
        return byAuthority.getAcceptedIssuers();
      }

      @Override
      public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
          throws CertificateException {
        throw notForThis();
      }

      @Override
      public void checkServerTrusted(X509Certificate[] chain, String type)
          throws CertificateException {
        throw notForThis();
      }

      @Override
      public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
          throws CertificateException {
        throw notForThis();
      }

      @Override
      public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
          throws CertificateException {
        throw notForThis();
      }

      @Override
      public void checkClientTrusted(X509Certificate[] chain, String type)
          throws CertificateException {
        throw notForThis();
      }
    };
  }

  private static CertificateException notForThis() {
    return new CertificateException("it checks only the nodes that an engine dials");
  }
}
