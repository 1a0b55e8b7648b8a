package dev.bobbin.functions.signature;

import static dev.bobbin.core.type.SimpleType.UNKNOWN;
import static java.util.stream.Collectors.joining;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.functions.kernel.FunctionErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Chooses among overloads as Trino does: an exact match, or else the most specific one that the arguments coerce to. */
public final class OverloadResolver {
    private OverloadResolver() {}

    public static OverloadMatch resolve(String name, List<Overload> overloads, List<CallArgument> arguments) {
        if (overloads.isEmpty()) {
            throw new BobbinException(StandardErrorCode.FUNCTION_NOT_FOUND, "Function '" + name + "' not registered");
        }
        List<OverloadMatch> matches = new ArrayList<>();
        for (Overload overload : overloads) {
            OverloadMatch match = SignatureBinder.bind(overload, arguments);
            if (match != null && needsCoercionOnlyOf(match, arguments, _ -> false)) {
                return match;
            }
            if (match != null) {
                matches.add(match);
            }
        }
        String actualTypes = arguments.stream().map(Object::toString).collect(joining(", "));
        if (matches.isEmpty()) {
            throw new BobbinException(
                    name.startsWith("$") ? StandardErrorCode.TYPE_MISMATCH : StandardErrorCode.FUNCTION_NOT_FOUND,
                    "Unexpected parameters (%s) for function %s. Expected: %s"
                            .formatted(actualTypes, name, listSignatures(name, overloads)));
        }
        // Exact numbers coerce to both double and number, of which neither is more specific.
        if (!matches.stream().allMatch(OverloadResolver::takesNumber)) {
            matches.removeIf(OverloadResolver::takesNumber);
        }
        List<OverloadMatch> best = resolveNullArguments(getMostSpecific(matches), arguments);
        if (best.size() > 1) {
            throw new BobbinException(
                    FunctionErrorCode.AMBIGUOUS_FUNCTION_CALL,
                    "Could not choose a best candidate for %s(%s). Explicit type casts must be added. Candidates: %s"
                            .formatted(
                                    name,
                                    actualTypes,
                                    listSignatures(
                                            name,
                                            best.stream()
                                                    .map(OverloadMatch::overload)
                                                    .toList())));
        }
        return best.getFirst();
    }

    private static boolean takesNumber(OverloadMatch match) {
        return match.argumentTypes().contains(SimpleType.NUMBER);
    }

    private static String listSignatures(String name, List<Overload> overloads) {
        return overloads.stream()
                .map(overload -> name + "(" + overload.signature().getParameterText() + ")")
                .collect(joining(", "));
    }

    private static boolean needsCoercionOnlyOf(
            OverloadMatch match, List<CallArgument> arguments, Predicate<Type> allowed) {
        return IntStream.range(0, arguments.size())
                .allMatch(i -> !(arguments.get(i) instanceof CallArgument.Typed(Type type))
                        || type.equals(match.argumentTypes().get(i))
                        || allowed.test(type));
    }

    private static List<OverloadMatch> getMostSpecific(List<OverloadMatch> matches) {
        List<OverloadMatch> best = new ArrayList<>();
        for (OverloadMatch match : matches) {
            if (best.stream().noneMatch(other -> isAtLeastAsSpecific(other, match))) {
                best.removeIf(other -> isAtLeastAsSpecific(match, other));
                best.add(match);
            }
        }
        return best;
    }

    private static boolean isAtLeastAsSpecific(OverloadMatch match, OverloadMatch other) {
        return SignatureBinder.bind(
                        other.overload(),
                        match.argumentTypes().stream().map(CallArgument::of).toList())
                != null;
    }

    /** Narrows a tie that an untyped NULL causes. If the result is null of one type in any case, the choice is free. */
    private static List<OverloadMatch> resolveNullArguments(List<OverloadMatch> matches, List<CallArgument> arguments) {
        if (!arguments.contains(CallArgument.of(UNKNOWN))) {
            return matches;
        }
        List<OverloadMatch> closest = matches.stream()
                .filter(match -> needsCoercionOnlyOf(match, arguments, type -> type == UNKNOWN))
                .toList();
        List<OverloadMatch> remaining = closest.isEmpty() ? matches : closest;
        OverloadMatch first = remaining.getFirst();
        boolean equivalent = remaining.stream()
                .allMatch(match -> match.returnType().equals(first.returnType())
                        && (match.overload().nullPropagating()
                                || match.overload().getKind() == FunctionKind.AGGREGATE));
        return equivalent ? List.of(first) : remaining;
    }
}
