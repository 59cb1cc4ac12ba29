# Serial column cannot drop not null

- **Found by** an independent tester (a model) of clients.
- **Symptom:** DROP NOT NULL on a serial column outside the primary key gives 42P16, so GORM's AutoMigrate fails at every start after the first for a model with a non-key `gorm:"autoIncrement"` field.
- **Cause, from reading:** internal/gateway/sql/ddl/alter_table.go:165 treats a serial column as an identity column. A fix must also let dump and restore keep a nullable serial.
- **Fix:** The column stays serial, so inserts still need no privilege on the sequence. A dump declares it as an integer with `CREATE SEQUENCE ... OWNED BY`. **Cost:** None.
- **Test:** `client_migrations.sql` in `sql/ddl`.
