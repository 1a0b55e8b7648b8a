package dev.bobbin.connectors.files;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownTextIssuesTest extends TextTableFixture {
    @Test
    @ExpectedFailure("csv-clear-headers-refused")
    void readsCapitalizedNamesBelowATitleOfOneWord() throws IOException {
        writeFile("a.csv", "Depots\n\nName;City\nA;Leeds\nB;York\n");
        assertThatCode(this::readRows).doesNotThrowAnyException();
    }
}
