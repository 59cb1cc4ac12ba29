# Serial column cannot drop not null

- **Found by** an independent tester (a model) of clients.
- **Symptom:** DROP NOT NULL on a serial column outside the primary key gives 42P16, so GORM's AutoMigrate fails at every start after the first for a model with a non-key `gorm:"autoIncrement"` field.
- **Cause, from reading:** internal/gateway/sql/ddl/alter_table.go:165 treats a serial column as an identity column. A fix must also let dump and restore keep a nullable serial.
- **Open:** No fix was tried. **Cost:** None.
- **Test:** `serial_column_cannot_drop_not_null.py` in testing/knownbugs, an expected failure.
