# Drizzle enum migration fails

- **Found by** an independent tester (a model) of clients.
- **Symptom:** drizzle-kit's migration for removing or reordering an enum's labels fails with 42704 (type "public.mood" does not exist) if a column has a default; `push` is not transactional, so the column stays `text`, and every later push fails too.
- **Cause, from reading:** drizzle-kit runs `SET DEFAULT 'ok'::"public"."mood"` while the column is text, then `SET DATA TYPE mood USING`. (1) planner/type_name.go:54 refuses the enum name. (2) If the label were simply stored as text, the next statement would give 42804, as the round trip enum -> text -> enum does today (second half of the script; catalog/enum.go:101 ConvertEnumDefault, 9a686e0).
- **Fix:** A default may name any enum, and keeps it through a change of its column's type. Its dependency holds a copy of the enum. **Cost:** That copy in the descriptor.
- **Test:** `client_migrations.sql` in `sql/ddl`.
