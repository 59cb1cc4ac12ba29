# A recursion refuses a cast vector as its anchor

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** A recursion that starts with `indkey::int2[]` and continues with another array gives 42804. d01c3c0 runs it.
- **Open:** The lower bound is now part of the type, which a wrong answer required. No fix was tried.
- **Test:** `recursion_refuses_cast_vector_anchor.py` in testing/knownbugs, an expected failure.
