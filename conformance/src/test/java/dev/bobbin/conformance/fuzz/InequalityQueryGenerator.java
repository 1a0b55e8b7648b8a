package dev.bobbin.conformance.fuzz;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Generates one query that joins the inputs {@code l} and {@code r} by inequalities. Each such condition is generated in braces,
 * so that it can also be written in a form that the planner does not recognize.
 */
final class InequalityQueryGenerator {
    private static final List<FuzzType> ORDERED_TYPES = Arrays.stream(FuzzType.values())
            .filter(FuzzType::hasOrderingOperators)
            .toList();

    private final Choices choices;
    private boolean portable = true;

    InequalityQueryGenerator(Choices choices) {
        this.choices = choices;
    }

    /** Returns the query, and an equivalent one that tests every pair of rows. */
    List<FuzzQuery> generateQueries() {
        String sql = generateQuery();
        return Stream.of("($1)", "element_at(ARRAY[$1], 1)")
                .map(form -> new FuzzQuery(sql.replaceAll("\\{(.*?)}", form), false, portable, true))
                .toList();
    }

    private String generateQuery() {
        String left = generateInput("l");
        String right = generateInput("r");
        String template = switch (choices.nextInt(2)) {
            default -> generateJoin();
        };
        return template.formatted(left, right);
    }

    private String generateJoin() {
        String condition = generateKeys() + generateRange();
        return switch (choices.nextInt(4)) {
            case 0 ->
                "SELECT l.id FROM %s WHERE " + choices.pickElement("", "NOT ", "l.a = 1 OR ")
                        + "EXISTS (SELECT 1 FROM %s WHERE " + condition + ")";
            default ->
                "SELECT l.id, r.id FROM %s " + choices.pickElement("", "LEFT", "RIGHT", "FULL") + " JOIN %s ON "
                        + condition + choices.createOptional(4, () -> " WHERE coalesce(l.a, r.a, 1) > 0");
        };
    }

    private String generateInput(String alias) {
        int firstId = choices.nextInt(100);
        int rowCount = choices.pickElement(List.of(0, 1, 3, 6, 12, 40, 40, 90, 90));
        return "(SELECT * FROM t%d WHERE id >= %d AND id < %d) %s"
                .formatted(FuzzTables.LARGE_TABLE_INDEX, firstId, firstId + rowCount, alias);
    }

    /** Returns conjuncts that end with AND. */
    private String generateKeys() {
        return choices.createOptional(
                        2,
                        () -> choices.pickElement(
                                "l.a = r.a AND ",
                                "l.boolean_ = r.boolean_ AND ",
                                "l.a IS NOT DISTINCT FROM r.a AND ",
                                "l.text_ = r.text_ AND l.boolean_ = r.boolean_ AND ",
                                "l.a + 1 = r.integer_ AND "))
                + choices.createOptional(5, () -> choices.pickElement("l", "r") + ".decimal_ > 0.5 AND ")
                + choices.createOptional(8, () -> generateDivision(choices.pickElement("l", "r")) + " > 3 AND ");
    }

    private String generateRange() {
        String range = switch (choices.nextInt(4)) {
            case 0 -> generateInequality() + " AND " + generateInequality();
            case 1 -> generateInterval();
            default -> generateDifference();
        };
        return range + choices.createOptional(5, () -> " AND {l.id < r.id}");
    }

    private String generateInterval() {
        List<String> aliases = choices.isOneIn(2) ? List.of("l", "r") : List.of("r", "l");
        FuzzType type = chooseType();
        String point = generateOperand(aliases.getFirst(), type);
        return Stream.of(choices.pickElement(" > ", " >= "), choices.pickElement(" < ", " <= "))
                .map(operator -> addExemption(point + operator + generateOperand(aliases.getLast(), type)))
                .collect(joining(" AND "));
    }

    private String generateInequality() {
        FuzzType type = chooseType();
        return addExemption(generateOperand("l", type) + chooseComparison() + generateOperand("r", type));
    }

    private String addExemption(String comparison) {
        return "{" + comparison
                + choices.createOptional(
                        5,
                        () -> " OR " + choices.pickElement("l", "r") + choices.pickElement(".a IS NULL", ".boolean_"))
                + "}";
    }

    private String generateDifference() {
        portable = false;
        List<String> aliases = choices.isOneIn(2) ? List.of("l", "r") : List.of("r", "l");
        FuzzType type = choices.pickElement(ORDERED_TYPES.stream()
                .filter(each -> each.getSqlType().matches("(bigint|tinyint|decimal|double|real|date|timestamp).*"))
                .toList());
        String first = generateOperand(aliases.getFirst(), type);
        String second = generateOperand(aliases.getLast(), type);
        boolean isNumeric = !type.getSqlType().matches("(date|timestamp).*");
        if (!isNumeric && choices.isOneIn(4)) {
            return "{%s - %s%sINTERVAL '%s' HOUR}"
                    .formatted(first, second, chooseComparison(), choices.pickElement("0", "12", "24", "-12"));
        }
        String unit = type == FuzzType.DATE
                ? choices.pickElement("day", "week", "month", "quarter", "year")
                : choices.pickElement("millisecond", "second", "minute", "hour", "day", "week", "month", "year");
        String difference =
                isNumeric ? first + " - " + second : "date_diff('%s', %s, %s)".formatted(unit, first, second);
        String limit =
                choices.pickElement("0", "1", "-1", "12", "1.5", "601", "l.a", "r.decimal_", "r.double_", "l.real_");
        return switch (choices.nextInt(4)) {
            case 0 -> "{abs(%s)%s%s}".formatted(difference, choices.pickElement(" < ", " <= ", " = "), limit);
            case 1 -> "{%s >= abs(%s)}".formatted(limit, difference);
            case 2 -> "{%1$s >= -1} AND {%1$s <= %2$s}".formatted(difference, limit);
            default -> addExemption(difference + (choices.isOneIn(5) ? " = " : chooseComparison()) + limit);
        };
    }

    private String chooseComparison() {
        return choices.pickElement(" < ", " <= ", " > ", " >= ");
    }

    private FuzzType chooseType() {
        FuzzType type = choices.isOneIn(2) ? FuzzType.INTEGER : choices.pickElement(ORDERED_TYPES);
        portable &= FuzzType.PORTABLE.contains(type);
        return type;
    }

    private String generateOperand(String alias, FuzzType type) {
        String column = alias + "." + type.name().toLowerCase(Locale.ROOT) + "_";
        return switch (type) {
            case INTEGER ->
                choices.isOneIn(6)
                        ? generateDivision(alias)
                        : choices.pickElement(
                                column, alias + ".id", "(" + alias + ".id + " + column + ")", "(" + column + " * 20)");
            case BIGINT -> choices.isOneIn(3) ? "(" + column + " + 1)" : column;
            default -> column;
        };
    }

    /** Returns a BIGINT that fails for a fifth of the rows, or for one row. */
    private String generateDivision(String alias) {
        portable = false;
        return "(60 / "
                + (choices.isOneIn(2) ? alias + ".integer_)" : "(" + alias + ".id - " + choices.nextInt(150) + "))");
    }
}
