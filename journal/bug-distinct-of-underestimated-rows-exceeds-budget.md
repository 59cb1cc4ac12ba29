# An underestimated DISTINCT exceeds the budget

- **Found by:** The developer of the memory fixes (a model).
- **Symptom:** DISTINCT gives 53200 if the planner expects under 50,000 rows and gets too many.
- **Open:** The streaming form has one pass. Using the blocking form everywhere fixed it, but gave 53200 for two queries over wide rows that work today.
- **Test:** `distinct_of_underestimated_rows_exceeds_budget.py` in testing/knownbugs, an expected failure.
