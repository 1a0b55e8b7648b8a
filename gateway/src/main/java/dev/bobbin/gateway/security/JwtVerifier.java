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
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies a token's signature, issuer, audience and expiry. */
final class JwtVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(JwtVerifier.class);

    /** How long after its expiry a token still identifies the client of a running write. */
    private static final Duration MAX_EXPIRED_AGE = Duration.ofDays(7);

    private final DefaultJWTProcessor<SecurityContext> strictProcessor;
    private final DefaultJWTProcessor<SecurityContext> expiredProcessor;

    JwtVerifier(String keySetJson, String issuer, String audience) {
        strictProcessor =
                createProcessor(keySetJson, issuer, audience, DefaultJWTClaimsVerifier.DEFAULT_MAX_CLOCK_SKEW_SECONDS);
        expiredProcessor = createProcessor(keySetJson, issuer, audience, Math.toIntExact(MAX_EXPIRED_AGE.toSeconds()));
    }

    private static DefaultJWTProcessor<SecurityContext> createProcessor(
            String keySetJson, String issuer, String audience, int maxClockSkewSeconds) {
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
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
        DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier = new DefaultJWTClaimsVerifier<>(
                audience, new JWTClaimsSet.Builder().issuer(issuer).build(), Set.of("sub", "exp"));
        claimsVerifier.setMaxClockSkew(maxClockSkewSeconds);
        processor.setJWTClaimsSetVerifier(claimsVerifier);
        return processor;
    }

    /** Returns the token's subject, or empty if the token is invalid. */
    Optional<String> verify(String token) {
        return readClaims(strictProcessor, token).map(JWTClaimsSet::getSubject);
    }

    /** Returns the subject of a token that has expired within {@code MAX_EXPIRED_AGE} and is otherwise valid. */
    Optional<String> verifyExpired(String token) {
        return readClaims(expiredProcessor, token)
                .filter(claims -> claims.getExpirationTime().toInstant().isBefore(Instant.now()))
                .map(JWTClaimsSet::getSubject);
    }

    private static Optional<JWTClaimsSet> readClaims(DefaultJWTProcessor<SecurityContext> processor, String token) {
        try {
            return Optional.of(processor.process(token, null)).filter(claims -> claims.getExpirationTime() != null);
        } catch (ParseException | BadJOSEException | JOSEException e) {
            LOG.debug("Rejected a token: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
