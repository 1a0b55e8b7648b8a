package dev.bobbin.testing.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Pattern;

/** The text elements of S3's XML messages. */
final class XmlElements {
    private XmlElements() {}

    static String formatElement(String name, Object value) {
        String text = String.valueOf(value)
                .replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
        return "<" + name + ">" + text + "</" + name + ">";
    }

    static List<String> parseElements(byte[] xml, String name) {
        return Pattern.compile("<" + name + ">([^<]*)<")
                .matcher(new String(xml, UTF_8))
                .results()
                .map(match -> match.group(1)
                        .replace("&lt;", "<")
                        .replace("&gt;", ">")
                        .replace("&quot;", "\"")
                        .replace("&apos;", "'")
                        .replace("&amp;", "&"))
                .toList();
    }
}
