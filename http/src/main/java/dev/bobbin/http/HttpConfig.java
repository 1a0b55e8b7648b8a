package dev.bobbin.http;

import com.google.common.base.Splitter;
import dev.bobbin.core.config.ConfigKey;
import java.time.Duration;
import java.util.List;

/** Configuration keys of every HTTP server. */
public final class HttpConfig {
    public static final ConfigKey<List<String>> ALLOWED_HOSTS = new ConfigKey<>(
            "http.allowed-hosts",
            "",
            "Comma-separated DNS names, besides localhost and node.host, by which clients may address a server that listens on loopback.",
            Splitter.on(',').trimResults().omitEmptyStrings()::splitToList);
    public static final ConfigKey<Long> MAX_HEADER_SIZE = ConfigKey.ofSize(
            "http.max-header-size",
            "1MB",
            "Limit on the headers of a request or response, which include prepared statements.");
    public static final ConfigKey<Long> MAX_BODY_SIZE =
            ConfigKey.ofSize("http.max-body-size", "4MB", "Limit on a request body, and therefore on SQL text.");
    public static final ConfigKey<Duration> REQUEST_READ_TIMEOUT = ConfigKey.ofDuration(
            "http.request-read-timeout", "30s", "Time in which a client must send a whole request body.");
    public static final ConfigKey<Duration> IDLE_TIMEOUT = ConfigKey.ofDuration(
            "http.idle-timeout", "10m", "Time after which a connection without traffic is closed.");
    public static final ConfigKey<Integer> MAX_CONNECTIONS = ConfigKey.ofInteger(
            "http.max-connections",
            "20000",
            1,
            "Open connections of one server; further ones wait in the accept queue.");

    public static final List<ConfigKey<?>> KEYS =
            List.of(ALLOWED_HOSTS, MAX_HEADER_SIZE, MAX_BODY_SIZE, REQUEST_READ_TIMEOUT, IDLE_TIMEOUT, MAX_CONNECTIONS);

    private HttpConfig() {}
}
