package dev.bobbin.conformance.fuzz;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generates one query that joins the inputs {@code l} and {@code r} without an equality, in a tested form and a reference form. */
final class InequalityQueryGenerator {
    private static final List<FuzzType> ORDERED_TYPES = Arrays.stream(FuzzType.values())
            .filter(FuzzType::hasOrderingOperators)
            .toList();

    private static final Pattern FORMS = Pattern.compile("\\{(.*?)\\|(.*?)}");

    private final Choices choices;
    private boolean portable = true;

    InequalityQueryGenerator(Choices choices) {
        this.choices = choices;
    }

    /** Returns the query, and an equivalent one that tests every pair of rows. */
    List<FuzzQuery> generateQueries() {
        String sql = generateQuery();
        return Stream.of("$1", "$2")
                .map(form -> new FuzzQuery(FORMS.matcher(sql).replaceAll(form), false, portable, true))
                .toList();
    }

    private static String createForms(String tested, String reference) {
        return "{" + tested + "|" + reference + "}";
    }

    /** The planner does not recognize the reference form of {@code condition}. */
    private static String hideCondition(String condition) {
        return createForms("(" + condition + ")", "element_at(ARRAY[" + condition + "], 1)");
    }

    private String generateQuery() {
        String left = generateInput("l");
        String right = generateInput("r");
        String template = switch (choices.nextInt(7)) {
            case 0, 1 -> generateAggregation();
            case 2, 3 -> generateAsOfJoin();
            case 4 -> generateRowIn();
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

    private String generateAggregation() {
        String condition =
                generateKeys() + (choices.isOneIn(2) ? generateInequality() : generateInterval(List.of("r", "l")));
        List<String> calls = Stream.generate(this::generateAggregate)
                .limit(1 + choices.nextInt(2))
                .toList();
        String items = String.join(", ", calls);
        String key = choices.pickElement("l.id", "l.id", "l.a", "l.a % 2", "l.text_, l.boolean_")
                .replace("%", "%%");
        String join = "FROM %s " + choices.pickElement("", "LEFT") + " JOIN %s ON " + condition;
        return switch (choices.nextInt(5)) {
            case 0 -> "SELECT " + key + ", " + items + " " + join + " GROUP BY " + key;
            case 1 -> "SELECT " + items + " " + join;
            case 2 ->
                "SELECT l.id FROM %s WHERE l.a > 1 AND (SELECT " + calls.getFirst() + " FROM %s WHERE " + condition
                        + ") IS NOT NULL";
            default ->
                "SELECT l.id, s.* FROM %s, LATERAL (SELECT " + items + " FROM %s WHERE " + condition + ") s"
                        + generateOuterFilter();
        };
    }

    private String generateAggregate() {
        String argument = choices.isOneIn(5)
                ? generateDivision("r")
                : choices.pickElement("r.a", "r.id", "r.decimal_", "r.a + r.id", "coalesce(r.a, 7)", "1", "l.a + r.a");
        String call = choices.pickElement(
                "count(*)",
                "count(%s)",
                "sum(%s)",
                "sum(%s)",
                "min(%s)",
                "max(%s)",
                "count(DISTINCT %s)",
                "max_by(r.id * 2, r.id)",
                "min_by(-r.id, r.id)",
                "bool_or(%s > 2)",
                "avg(%s)");
        portable &= !call.startsWith("avg");
        return call.formatted(argument) + choices.createOptional(5, () -> " FILTER (WHERE r.boolean_)");
    }

    /** The result is the same for each choice among tied rows. */
    private String generateAsOfJoin() {
        FuzzType type = chooseType();
        String operand = generateOperand("r", type);
        String comparison = chooseComparison();
        String match = operand + comparison + generateOperand("l", type);
        String keys = generateKeys();
        String join = choices.pickElement("", "LEFT") + " JOIN ";
        if (choices.isOneIn(4) && (FuzzType.PORTABLE.contains(type) || type == FuzzType.CHAR)) {
            portable = false;
            String order = operand + (comparison.contains("<") ? " DESC" : "");
            return "SELECT l.id, " + operand + " FROM %1$s " + join
                    + createForms(
                            "NEAREST (FROM %2$s WHERE " + keys + "true MATCH " + match + ")",
                            "LATERAL (SELECT r.* FROM %2$s WHERE " + keys + "element_at(ARRAY[" + match
                                    + "], 1) ORDER BY " + order + " LIMIT 1) r")
                    + " ON true";
        }
        String order = operand + (comparison.contains("<") != choices.isOneIn(8) ? " DESC" : "")
                + choices.createOptional(4, () -> " NULLS FIRST")
                + choices.createOptional(3, () -> choices.pickElement(", r.a DESC", ", r.text_ NULLS FIRST"))
                + ", r.id";
        int count = choices.pickElement(List.of(1, 1, 2, 5));
        String condition = keys + hideCondition(match);
        if (choices.isOneIn(3)) {
            return "SELECT * FROM (SELECT l.id i, r.id j, r.text_, row_number() OVER (PARTITION BY l.id ORDER BY "
                    + order + ") n FROM %s " + join + "%s ON " + condition + ") WHERE n <= " + count;
        }
        return "SELECT l.id, s.* FROM %s " + join + "LATERAL (SELECT r.id, r.text_ FROM %s WHERE " + condition
                + " ORDER BY " + order + choices.createOptional(6, () -> " OFFSET 1") + " LIMIT " + count
                + ") s ON true" + generateOuterFilter();
    }

    /** The second form evaluates the comparison of the rows for every pair. */
    private String generateRowIn() {
        List<FuzzType> types =
                Stream.generate(this::chooseType).limit(2 + choices.nextInt(3)).toList();
        Function<String, String> generateFields = alias -> types.stream()
                .map(type ->
                        type == FuzzType.INTEGER && !choices.isOneIn(6) ? alias + ".a" : generateOperand(alias, type))
                .collect(joining(", "));
        String left = generateFields.apply("l");
        String right = generateFields.apply("r");
        portable = false;
        String source = choices.isOneIn(4) ? "(SELECT * FROM %1$s LIMIT 1000) l" : "%1$s";
        String filter = choices.createOptional(3, () -> " WHERE r.a + r.integer_ > 2 AND r.decimal_ < 2");
        String query = "SELECT l.id, " + choices.pickElement("", "NOT ") + "%3$s FROM " + source;
        String pairs = "SELECT CASE max(CASE (" + left
                + ") = f WHEN true THEN 2 WHEN false THEN 0 ELSE 1 END) WHEN 2 THEN true WHEN 1 THEN NULL ELSE false END";
        return query.replace(
                "%3$s",
                createForms(
                        "((" + left + ") IN (SELECT " + right + " FROM %2$s" + filter + "))",
                        "(" + pairs + " FROM (SELECT ROW(" + right + ") f FROM %2$s" + filter + "))"));
    }

    private String generateOuterFilter() {
        return choices.createOptional(3, () -> choices.pickElement(" WHERE l.integer_ <> 0", " WHERE l.id < 70"));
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
            case 1 -> generateInterval(choices.isOneIn(2) ? List.of("l", "r") : List.of("r", "l"));
            default -> generateDifference();
        };
        return range + choices.createOptional(5, () -> " AND " + hideCondition("l.id < r.id"));
    }

    /** {@code aliases} has the input of the point, and that of the limits. */
    private String generateInterval(List<String> aliases) {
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
        return hideCondition(comparison
                + choices.createOptional(
                        5,
                        () -> " OR " + choices.pickElement("l", "r") + choices.pickElement(".a IS NULL", ".boolean_")));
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
            return hideCondition("%s - %s%sINTERVAL '%s' HOUR"
                    .formatted(first, second, chooseComparison(), choices.pickElement("0", "12", "24", "-12")));
        }
        String unit = type == FuzzType.DATE
                ? choices.pickElement("day", "week", "month", "quarter", "year")
                : choices.pickElement("millisecond", "second", "minute", "hour", "day", "week", "month", "year");
        String difference =
                isNumeric ? first + " - " + second : "date_diff('%s', %s, %s)".formatted(unit, first, second);
        String limit =
                choices.pickElement("0", "1", "-1", "12", "1.5", "601", "l.a", "r.decimal_", "r.double_", "l.real_");
        return switch (choices.nextInt(4)) {
            case 0 -> hideCondition("abs(" + difference + ")" + choices.pickElement(" < ", " <= ", " = ") + limit);
            case 1 -> hideCondition(limit + " >= abs(" + difference + ")");
            case 2 -> hideCondition(difference + " >= -1") + " AND " + hideCondition(difference + " <= " + limit);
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
            case DECIMAL -> choices.isOneIn(3) ? "(" + column + " - 1)" : column;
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
