package dev.bobbin.gateway.login;

import com.google.common.primitives.Ints;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.directory.DirectoryConfig;
import dev.bobbin.gateway.config.GatewayConfig;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies a token's signature, issuer, audience and expiry. */
public final class JwtVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(JwtVerifier.class);

    /** How long after its expiry a token still identifies the client of a running statement. */
    public static final Duration MAX_EXPIRED_AGE = Duration.ofDays(7);

    private final JWSKeySelector<SecurityContext> keySelector;
    private final String issuer;
    private final Set<String> audiences;
    private final ClaimMapping claimMapping;

    JwtVerifier(
            JWSKeySelector<SecurityContext> keySelector,
            String issuer,
            Set<String> audiences,
            ClaimMapping claimMapping) {
        this.keySelector = keySelector;
        this.issuer = issuer;
        // The library asks whether the set contains null.
        this.audiences = new HashSet<>(audiences);
        this.claimMapping = claimMapping;
    }

    /** Returns the verifier for {@code gateway.jwt.*}. */
    public static JwtVerifier parseKeySet(String keySetJson, Configuration configuration) {
        Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(JWSAlgorithm.Family.EC);
        algorithms.addAll(JWSAlgorithm.Family.HMAC_SHA);
        try {
            return new JwtVerifier(
                    new JWSVerificationKeySelector<>(algorithms, new ImmutableJWKSet<>(JWKSet.parse(keySetJson))),
                    configuration.get(GatewayConfig.JWT_ISSUER),
                    Set.of(configuration.get(GatewayConfig.JWT_AUDIENCE)),
                    new ClaimMapping(
                            configuration.get(GatewayConfig.JWT_PRINCIPAL_FIELD),
                            configuration.find(DirectoryConfig.JWT_GROUPS_FIELD).orElse(null),
                            configuration.get(GatewayConfig.JWT_OMITS_EMPTY_GROUPS),
                            Set.of()));
        } catch (ParseException e) {
            throw new IllegalArgumentException("expected a JSON Web Key Set: " + e.getMessage(), e);
        }
    }

    /** Returns the token's user, or empty if the token is invalid. */
    public Optional<UserIdentity> verify(String token) {
        return readClaims(token, DefaultJWTClaimsVerifier.DEFAULT_MAX_CLOCK_SKEW_SECONDS)
                .map(JWTClaimsSet::getClaims)
                .flatMap(claimMapping::findIdentity);
    }

    /** Returns the user of a token that has expired within {@code maxAge} and is otherwise valid. */
    public Optional<UserIdentity> verifyExpired(String token, Duration maxAge) {
        return readClaims(token, Ints.saturatedCast(maxAge.toSeconds()))
                .filter(claims -> claims.getExpirationTime().toInstant().isBefore(Instant.now()))
                .map(JWTClaimsSet::getClaims)
                .flatMap(claimMapping::findIdentity);
    }

    /** The library throws unchecked exceptions for some malformed headers. */
    private static SignedJWT parseToken(String token) throws ParseException {
        try {
            return SignedJWT.parse(token);
        } catch (RuntimeException _) {
            throw new ParseException("Invalid header", 0);
        }
    }

    private Optional<JWTClaimsSet> readClaims(String token, int maxClockSkewSeconds) {
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
        processor.setJWSKeySelector(keySelector);
        // RFC 9068 gives OAuth access tokens a type of their own. Null allows a token without a type.
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), new JOSEObjectType("application/at+jwt"), null));
        DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier = new DefaultJWTClaimsVerifier<>(
                audiences, new JWTClaimsSet.Builder().issuer(issuer).build(), Set.of("exp"), null);
        claimsVerifier.setMaxClockSkew(maxClockSkewSeconds);
        processor.setJWTClaimsSetVerifier(claimsVerifier);
        try {
            return Optional.of(processor.process(parseToken(token), null))
                    .filter(claims -> claims.getExpirationTime() != null);
        } catch (ParseException | BadJOSEException | JOSEException e) {
            LOG.debug("Rejected a token: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
