package dev.bobbin.planner.metadata;

import dev.bobbin.core.session.Session;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Optional;

/** The time zone and the locale for which row filters, masks and views that hide rows are written. A user chooses those of the session. */
public record RuleSession(ZoneId timeZone) {
    public Optional<String> findDeviation(Session session) {
        return findTimeZoneDeviation(session).or(() -> findLocaleDeviation(session));
    }

    public Optional<String> findTimeZoneDeviation(Session session) {
        return ZoneId.of(session.timeZone()).getRules().equals(timeZone.getRules())
                ? Optional.empty()
                : Optional.of("depends on the time zone, which is %s instead of %s. Run SET TIME ZONE '%2$s'"
                        .formatted(session.timeZone(), timeZone));
    }

    public Optional<String> findLocaleDeviation(Session session) {
        Locale locale = Locale.forLanguageTag(session.locale());
        return locale.equals(Locale.US) || locale.equals(Locale.ENGLISH)
                ? Optional.empty()
                : Optional.of("depends on the locale, which is %s instead of en-US. Set the client's locale"
                        .formatted(session.locale()));
    }
}
