package password

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportedTextHasNoPassword(t *testing.T) {
	const maxBytes = 200
	const blockStart, blockEnd = "DO $$ DECLARE p text := 'secret'; BEGIN", "EXECUTE format('ALTER ROLE app PassWord %L', p); END $$"
	cases := map[string]string{
		"ALTER ROLE app LOGIN PASSWORD 'secret'":                                          "ALTER ROLE app LOGIN PASSWORD ...",
		"SET app.p = 'secret'; DO 'BEGIN EXECUTE ''ALTER USER a PASSWORD '' || f(); END'": "SET app.p = ...",
		"CREATE SUBSCRIPTION s CONNECTION 'host=h password=secret' PUBLICATION p":         "CREATE SUBSCRIPTION s CONNECTION ...",
		"alter subscription s connection 'postgresql://u:secret@h'":                       "alter subscription s connection ...",
		"CREATE SERVER s FOREIGN DATA WRAPPER w OPTIONS (password 'secret')":              "CREATE SERVER s FOREIGN DATA WRAPPER w OPTIONS (password ...",
		"SELECT dblink_connect('password=secret')":                                        "SELECT dblink_connect( ...",
		"SELECT password FROM users WHERE name = 'a'":                                     "SELECT password FROM users WHERE name = 'a'",
		"DO $$ BEGIN PERFORM 1; END $$":                                                   "DO $$ BEGIN PERFORM 1; END $$",
		"DO $$ BEGIN" + strings.Repeat(" ", maxBytes) + "END $$":                          "DO $$ BEGIN" + strings.Repeat(" ", maxBytes-len("DO $$ BEGIN")),
		"SELECT 'a'," + strings.Repeat(" ", maxBytes) + "password":                        "SELECT 'a'," + strings.Repeat(" ", maxBytes-len("SELECT 'a',")),
	}
	for paddingBytes := 1; paddingBytes < 2*maxBytes; paddingBytes++ {
		cases[blockStart+strings.Repeat(" ", paddingBytes)+blockEnd] = "DO ..."
	}
	for text, expected := range cases {
		require.Equal(t, expected, Redact(Truncate(text, maxBytes)), text)
	}
}
