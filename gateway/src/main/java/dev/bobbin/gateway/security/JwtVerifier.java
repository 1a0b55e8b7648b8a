package dev.bobbin.gateway.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.text.ParseException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies a token's signature, issuer, audience and expiry. */
final class JwtVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(JwtVerifier.class);

    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

    JwtVerifier(String keySetJson, String issuer, String audience) {
        Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(JWSAlgorithm.Family.EC);
        algorithms.addAll(JWSAlgorithm.Family.HMAC_SHA);
        try {
            processor.setJWSKeySelector(
                    new JWSVerificationKeySelector<>(algorithms, new ImmutableJWKSet<>(JWKSet.parse(keySetJson))));
        } catch (ParseException e) {
            throw new IllegalArgumentException("expected a JSON Web Key Set: " + e.getMessage(), e);
        }
        // RFC 9068 gives OAuth access tokens a type of their own. Null allows a token without a type.
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), new JOSEObjectType("application/at+jwt"), null));
        processor.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                audience, new JWTClaimsSet.Builder().issuer(issuer).build(), Set.of("sub", "exp")));
    }

    /** Returns the token's subject, or empty if the token is invalid. */
    Optional<String> verify(String token) {
        try {
            JWTClaimsSet claims = processor.process(token, null);
            return claims.getExpirationTime() == null ? Optional.empty() : Optional.ofNullable(claims.getSubject());
        } catch (ParseException | BadJOSEException | JOSEException e) {
            LOG.debug("Rejected a token: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
