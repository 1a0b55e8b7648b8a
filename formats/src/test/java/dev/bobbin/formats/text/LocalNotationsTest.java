package dev.bobbin.formats.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The formats that splits report reach the coordinators' log, so their length and their number are bounded. */
class LocalNotationsTest {
    private static LocalNotations createNotations(String zone) {
        LocalNotations notations = new LocalNotations();
        notations.addValue("2024-10-28 02:30:00" + zone, false);
        return notations;
    }

    @Test
    void readsALongZoneNameAsOrdinaryText() {
        assertThat(createNotations(" A" + "a".repeat(1000) + "/UTC").hasOrdinaryText())
                .isTrue();
        assertThat(createNotations(" Etc/" + "a".repeat(1000)).hasOrdinaryText())
                .isTrue();
        assertThat(createNotations(" America/Argentina/ComodRivadavia").hasOrdinaryText())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "Z, true",
        "' UTC', true",
        "' Etc/UTC', true",
        "+00:00, true",
        "' +0000', true",
        "' Any/UTC', false",
        "' Pacific/NZ', false"
    })
    void acceptsALateZoneOnlyIfItIsUtc(String zone, boolean isAccepted) {
        assertThat(createNotations(zone)
                        .describeLateCauses(new LocalNotations())
                        .isEmpty())
                .isEqualTo(isAccepted);
    }
}
