# A list of allowed uses replaces the analysis of exclusions

**Problem.** A user's row filter applies inside every view and rule, so hiding rows of a second table can show more of the first, as with `NOT IN`.
Up to 0.5.0, 1,060 lines followed each value through the query with one of eleven directions in which it could change. Each review found a new form:
[block lists](bugs/filtered-block-list-widened-view.md), [lambdas](bugs/lambda-hides-exclusion.md), [latest rows](bugs/latest-filtered-row-widens-view.md),
[arithmetic](bugs/arithmetic-on-filtered-table-lifts-mask.md) and [a negative start](bugs/negative-substr-start-lifts-mask.md). The last three stayed open.

| Option | Result |
|---|---|
| More cases in the analysis | Whether a sum grows with its rows depends on the data, so no analysis of the text closes the class. |
| Evaluate each rule and view with its author's rules, as Trino does for views | Not built: an upgrade would show users the rows that their filters hide today. |
| Deny every second restricted table | Not built: it refuses the usual entitlement table that is filtered by `current_user`. |
| Allow only operators that keep a subset a subset | Chosen. `RestrictedUseChecker` has one invariant, and the three open leaks are refused. |

`view_environment` is the second option as an opt-in. It must name the view's owner: with any user's rights, whoever can replace the view would get them.

**Cost.** Harmless texts are refused too, such as a sum over a join with a filtered dimension, a left join to it, and a recursive hierarchy.

## Views without recorded names

A view of another engine does not say to which query level an unqualified name belonged. 0.5.0 guessed from the shape of the condition and from Iceberg's schema
history, which missed an added column and a recreated table. Now any name that could belong to two levels ends the definer's rights. The guess and
`Catalog.listRemovedColumns` are deleted.

## Later finds

- A sort on a masked column was allowed without a limit, but the limit of an enclosing query follows it, and chose another row of the denied table. Every such sort is now denied.
- `CAST(c AS varchar) <> '1200'` on a PostgreSQL `numeric` hid a row in 0.5.0, and showed it once `c` was a `number`, whose text is `1.2E+3`. A rule has no version, so every
  conversion of a `number` to text or JSON is now denied in rules, in views of denied tables and in refreshes.
- A rename keeps a view's owner, so a user who could write both names moved the owner's plain view under a `view_environment`, and read masked values. Only that owner may do so now.
