package dev.bobbin.gateway.login;

import com.google.common.collect.Sets;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.id.Subject;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.AccessToken;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.directory.DirectoryConfig;
import dev.bobbin.directory.DirectoryErrorCode;
import dev.bobbin.directory.TrustStores;
import dev.bobbin.gateway.config.OpenIdConfig;
import java.io.IOException;
import java.net.URI;
import java.security.Key;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLSocketFactory;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client of the OpenID provider. It discovers the provider on first use, so a gateway starts during an outage. A method throws
 * a {@link BobbinException} if the provider gives no usable response.
 */
final class OpenIdProvider {
    private static final Logger LOG = LoggerFactory.getLogger(OpenIdProvider.class);
    private static final int TIMEOUT_MILLIS = 5000;
    private static final int MAX_KEY_SET_BYTES = 1 << 20;
    private static final Duration DEFAULT_TOKEN_LIFETIME = Duration.ofMinutes(5);

    /** No claim depends on these scopes, and providers omit them in a token response. */
    private static final Set<String> PROTOCOL_SCOPES = Set.of("openid", "offline_access");

    private record Discovery(OIDCProviderMetadata metadata, JWSKeySelector<SecurityContext> keySelector) {}

    private final Issuer issuer;
    private final ClientID clientId;
    private final Secret clientSecret;
    private final Scope scope = new Scope("openid");
    private final Set<String> audiences;
    private final ClaimMapping claimMapping;
    private final boolean usesUserInfo;
    private final SSLSocketFactory socketFactory;
    private volatile @Nullable Discovery discovery;

    OpenIdProvider(Configuration configuration) {
        issuer = new Issuer(configuration.get(OpenIdConfig.ISSUER));
        clientId = new ClientID(configuration.get(OpenIdConfig.CLIENT_ID));
        clientSecret = new Secret(configuration.get(OpenIdConfig.CLIENT_SECRET));
        configuration.get(OpenIdConfig.SCOPES).forEach(scope::add);
        audiences = new HashSet<>(configuration.get(OpenIdConfig.ADDITIONAL_AUDIENCES));
        audiences.add(clientId.getValue());
        claimMapping = new ClaimMapping(
                configuration.get(OpenIdConfig.PRINCIPAL_FIELD),
                configuration.find(DirectoryConfig.OAUTH2_GROUPS_FIELD).orElse(null),
                configuration.get(OpenIdConfig.OMITS_EMPTY_GROUPS),
                Sets.difference(Set.copyOf(scope.toStringList()), PROTOCOL_SCOPES));
        usesUserInfo = configuration.get(OpenIdConfig.USE_USER_INFO);
        socketFactory = TrustStores.createSocketFactory(
                configuration.find(OpenIdConfig.TRUST_STORE).orElse(null));
    }

    URI createAuthorizationUri(LoginAttempt attempt, String state) {
        return new AuthenticationRequest.Builder(ResponseType.CODE, scope, clientId, URI.create(attempt.callbackUri()))
                .endpointURI(getDiscovery().metadata().getAuthorizationEndpointURI())
                .state(new State(state))
                .nonce(new Nonce(attempt.nonce()))
                .codeChallenge(new CodeVerifier(attempt.codeVerifier()), CodeChallengeMethod.S256)
                .build()
                .toURI();
    }

    Optional<URI> findLogoutUri() {
        return Optional.ofNullable(getDiscovery().metadata().getEndSessionEndpointURI());
    }

    /** Returns empty if the provider refuses {@code code}, or its tokens are invalid. */
    Optional<LoginSession> redeemCode(String code, LoginAttempt attempt) {
        return requestSession(
                new AuthorizationCodeGrant(
                        new AuthorizationCode(code),
                        URI.create(attempt.callbackUri()),
                        new CodeVerifier(attempt.codeVerifier())),
                new Nonce(attempt.nonce()),
                null);
    }

    /** Returns empty if the provider has ended the session, or no longer tells the groups that {@code previous} has, which a login may. */
    Optional<LoginSession> refreshSession(String refreshToken, UserIdentity previous) {
        return requestSession(new RefreshTokenGrant(new RefreshToken(refreshToken)), null, refreshToken)
                .flatMap(session ->
                        previous.groups() != null && session.identity().groups() == null
                                ? refuseLogin("the renewal lacks the claim " + claimMapping.groupsField())
                                : Optional.of(session));
    }

    /** Verifies an access token that a client has obtained itself, and that may have expired within {@code maxExpiredAge}. */
    Optional<UserIdentity> verifyAccessToken(String token, Duration maxExpiredAge) {
        JwtVerifier verifier =
                new JwtVerifier((header, _) -> selectKeys(header), issuer.getValue(), audiences, claimMapping);
        return verifier.verify(token).or(() -> verifier.verifyExpired(token, maxExpiredAge));
    }

    private List<? extends Key> selectKeys(JWSHeader header) {
        JWSKeySelector<SecurityContext> selector = getDiscovery().keySelector();
        try {
            try {
                return selector.selectJWSKeys(header, null);
            } catch (RateLimitReachedException _) {
                // An unknown key ID may not cause another reload now. That is an outage only if no keys are cached.
                return selector.selectJWSKeys(new JWSHeader(header.getAlgorithm()), null);
            }
        } catch (KeySourceException e) {
            throw createOutageError("keys", e.toString());
        }
    }

    /** @param nonce null for a refresh, whose response need not have an ID token */
    private Optional<LoginSession> requestSession(
            AuthorizationGrant grant, @Nullable Nonce nonce, @Nullable String previousRefreshToken) {
        OIDCProviderMetadata metadata = getDiscovery().metadata();
        List<ClientAuthenticationMethod> methods = metadata.getTokenEndpointAuthMethods();
        ClientAuthentication authentication =
                methods == null || methods.contains(ClientAuthenticationMethod.CLIENT_SECRET_BASIC)
                        ? new ClientSecretBasic(clientId, clientSecret)
                        : new ClientSecretPost(clientId, clientSecret);
        try {
            HTTPResponse httpResponse =
                    sendRequest(new TokenRequest.Builder(metadata.getTokenEndpointURI(), authentication, grant)
                            .build()
                            .toHTTPRequest());
            if (httpResponse.getStatusCode() >= HttpStatus.TOO_MANY_REQUESTS_429) {
                throw createOutageError("tokens", "status " + httpResponse.getStatusCode());
            }
            TokenResponse response = OIDCTokenResponseParser.parse(httpResponse);
            return response instanceof OIDCTokenResponse success
                    ? createSession(success.getOIDCTokens(), nonce, previousRefreshToken)
                    : refuseLogin("the provider returned the error "
                            + response.toErrorResponse().getErrorObject().getCode());
        } catch (BadJOSEException e) {
            return refuseLogin(String.valueOf(e.getMessage()));
        } catch (IOException | JOSEException e) {
            throw createOutageError("tokens", e.toString());
        } catch (ParseException | java.text.ParseException _) {
            // The message can quote a token.
            throw createOutageError("tokens", "the response is malformed");
        }
    }

    private Optional<LoginSession> createSession(
            OIDCTokens tokens, @Nullable Nonce nonce, @Nullable String previousRefreshToken)
            throws BadJOSEException, JOSEException, IOException, ParseException, java.text.ParseException {
        AccessToken accessToken = tokens.getAccessToken();
        Map<String, Object> claims = new HashMap<>(parseClaims(accessToken));
        Subject subject = null;
        if (tokens.getIDToken() != null) {
            subject = new IDTokenValidator(issuer, clientId, getDiscovery().keySelector(), null)
                    .validate(tokens.getIDToken(), nonce)
                    .getSubject();
            claims.putAll(tokens.getIDToken().getJWTClaimsSet().getClaims());
        } else if (nonce != null) {
            return refuseLogin("the provider returned no ID token");
        }
        URI userInfoUri = getDiscovery().metadata().getUserInfoEndpointURI();
        if (!claimMapping.hasAllClaims(claims) && usesUserInfo && userInfoUri != null) {
            HTTPResponse response = sendRequest(new UserInfoRequest(userInfoUri, accessToken).toHTTPRequest());
            if (!response.indicatesSuccess()) {
                throw createOutageError("user info", "status " + response.getStatusCode());
            }
            Map<String, Object> userInfo = response.getBodyAsJSONObject();
            if (subject != null && !subject.getValue().equals(userInfo.get("sub"))) {
                return refuseLogin("the user info has another subject than the ID token");
            }
            userInfo.forEach(claims::putIfAbsent);
        }
        if (accessToken.getScope() != null) {
            claims.put(ClaimMapping.SCOPE_CLAIM, accessToken.getScope().toStringList());
        }
        String refreshToken = tokens.getRefreshToken() == null
                ? previousRefreshToken
                : tokens.getRefreshToken().getValue();
        Duration lifetime =
                accessToken.getLifetime() > 0 ? Duration.ofSeconds(accessToken.getLifetime()) : DEFAULT_TOKEN_LIFETIME;
        // A provider may have the groups only in the ID token.
        return (tokens.getIDToken() == null ? claimMapping.requireGroupsClaim() : claimMapping)
                .findIdentity(claims)
                .map(identity ->
                        new LoginSession(identity, refreshToken, System.currentTimeMillis() + lifetime.toMillis()))
                .or(() -> refuseLogin("the claim %s is missing, unverified or not printable ASCII"
                        .formatted(claimMapping.principalField())));
    }

    /** The token comes directly from the provider, so it needs no verification. An opaque one has no claims. */
    private static Map<String, Object> parseClaims(AccessToken token) {
        try {
            return SignedJWT.parse(token.getValue()).getJWTClaimsSet().getClaims();
        } catch (java.text.ParseException _) {
            return Map.of();
        }
    }

    /** Concurrent first callers each send a request, so that their timeouts do not add up. */
    private Discovery getDiscovery() {
        Discovery current = discovery;
        if (current == null) {
            try {
                OIDCProviderMetadata metadata = OIDCProviderMetadata.resolve(issuer, this::configureRequest);
                JWKSource<SecurityContext> keys = JWKSourceBuilder.<SecurityContext>create(
                                metadata.getJWKSetURI().toURL(),
                                new DefaultResourceRetriever(
                                        TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_KEY_SET_BYTES, true, socketFactory))
                        .refreshAheadCache(false)
                        .outageTolerant(true)
                        .build();
                current =
                        new Discovery(metadata, new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys));
                discovery = current;
            } catch (GeneralException | IOException e) {
                throw createOutageError("metadata", e.toString());
            }
        }
        return current;
    }

    private HTTPResponse sendRequest(HTTPRequest request) throws IOException {
        return configureRequest(request).send();
    }

    private HTTPRequest configureRequest(HTTPRequest request) {
        request.setConnectTimeout(TIMEOUT_MILLIS);
        request.setReadTimeout(TIMEOUT_MILLIS);
        request.setSSLSocketFactory(socketFactory);
        return request;
    }

    private static Optional<LoginSession> refuseLogin(String reason) {
        LOG.info("Refused a login or its renewal: {}", reason);
        return Optional.empty();
    }

    private BobbinException createOutageError(String resource, String reason) {
        LOG.warn("Cannot get {} from {}: {}", resource, issuer, reason);
        return new BobbinException(
                DirectoryErrorCode.IDENTITY_SERVICE_UNAVAILABLE,
                "A request to the OpenID provider for %s failed".formatted(resource));
    }
}
