# A routine skipped a failing assignment that its result did not need

- **Found by:** An independent tester of the files and other sources.
- **Symptom:** With `SET v = date(s); RETURN true`, `TRY(f('2024-02-30'))` was true, where Trino returns NULL. `SET y = fail(...)` did nothing. With
  `RETURNS NULL ON NULL INPUT`, an argument after a null one could fail.
- **Cause:** Arguments and assigned values were inlined where they were read, and so not evaluated on the other paths.
- **Fix:** Unless the rest of the body certainly evaluates a value that can fail, it starts with a test that does. A parameter's null test precedes
  the next argument.
- **Failed attempts:** With the test alone, 1,000 statements `SET y = x + y` doubled the expression at each step and reached the planning timeout. A
  large rest now binds its values to lambda parameters.
- **Cost:** Such a value is computed for every row that reaches it. Those 1,000 statements took 12 s on a loaded machine, against 0.7 s in another run
  before the change.
- **Test:** The cases with `try(f(s, p))` in `routines.test`, whose answers are Trino's.
