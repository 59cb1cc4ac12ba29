# The output of pg_dump with uuid-ossp did not load

- **Found by:** an independent tester of clients (a model).
- **Symptom:** `DEFAULT public.uuid_generate_v4()` gave 42883.
- **Cause:** pg_dump qualifies a function by the schema of its extension, and Ordex has it in `pg_catalog`.
- **Fix:** The parser drops the schema of `uuid_generate_v4` and `gen_random_uuid`, so stored definitions stay readable by d01c3c0.
- **Test:** `TestFunctionsOfExtensionsTakeSchema`.
- **Cost:** A schema that does not exist is accepted for these two functions.
