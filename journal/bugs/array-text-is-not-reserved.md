# The text of an array was not reserved

- Found by: an independent tester of the gateway under stress (a model).
- Symptom: `SELECT array_agg(1e131071) FROM generate_series(1, 10000)` built 1.3 GB of text, also under `::text`, `to_json` and `concat`.
- Cause: the reservation was a multiple of the stored size, but a numeric of 10 bytes can print as 131,072.
- Fix: `types.EstimateOutputBytes` measures arrays and numerics before result rows, `RETURNING` rows, casts, `concat` and the JSON constructors print them.
  The expressions of an index may take 128 MiB for this outside their limit of 16 MiB, so that a stored row can still compute its entry for a deletion.
- Test: `TestLargeValuesAreReserved`, `TestEstimateCoversOutputOfArrays`, `TestIndexExpressionAdmitsWorkspace`.
- Cost: one more pass over each array that is printed (not timed). A conversion of an array to more than about 64 MiB of text gets 54000.
- Related: a literal array of such numerics did the same in `EXPLAIN`, `GROUP BY` and a default, and a stored one in the detail of an error. `FormatText` now writes a number with more than
  1,000 zeros with an exponent (`TestTextForMessagesIsCompactAndExact`).
