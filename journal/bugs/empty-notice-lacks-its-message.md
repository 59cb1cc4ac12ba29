# An empty notice lacked its message

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** After `RAISE NOTICE ''`, psycopg had `None` for the message.
- **Cause:** pgproto3 omits every empty field, also the mandatory `M`.
- **Fix:** An empty message is encoded as a further field.
- **Test:** `TestEmptyMessageHasItsField`.
- **Cost:** None.
