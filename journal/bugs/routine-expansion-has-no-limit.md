# Expanding large routines ran until the planning timeout

- **Found by:** An independent tester of the scheduler and extreme input.
- **Symptom:** 666 `IF` statements, a chain of 900 routines, and 30 routines that each call the previous one twice were still planning after 15 to 25
  s.
- **Cause:** Each statement and call rewrites the expression of all later or inner ones, and each could add 500 copied operators to it.
- **Fix:** An expression of over 2,000 operators gets no more copies. A statement fails with `QUERY_TEXT_TOO_LARGE` once the expansion has processed
  50 million operators.
- **Failed attempts:** None.
- **Cost:** A chain of over 300 to 500 routines is refused; one of 900 took 8 s before. The 666 statements took 11 s instead of 32 s, in single runs on
  a loaded machine.
- **Test:** `PlannerTest.longChainOfFunctionsIsRefusedBeforeThePlanningTimeout`.
