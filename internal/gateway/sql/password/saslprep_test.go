package password

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xdg-go/scram"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestPasswordIsPreparedAsInPostgres(t *testing.T) {
	postgres := sqltest.Connect(t, clustertest.StartPostgres(t).DSN)
	postgres.MustRun("CREATE ROLE prepared")
	plaintexts := []string{"\u00ad", "\u05d0\u00a0\u05d1", "\u05d0\u00a01", "\ufb21", "\u2135\u00a0"}
	for _, marks := range []string{"\u0301", "\u0302\u0323", "\u0315\u0300\u05ae", "\u1100\u1161\u11a8\u0301"} {
		plaintexts = append(plaintexts, "a"+marks+"o\u031b", "a"+strings.Repeat(marks, 31)+"\u0328e\u0301")
	}
	for _, character := range "\u200b\u2150\u32ff\U0001f130\u00e9\ufb01\U0001f600\u00ad\u00a0\u0340\u0007\u1806\u2060\ufeff\u05d0" {
		plaintexts = append(plaintexts, fmt.Sprintf("pass%cword\u2163", character))
	}
	for _, plaintext := range plaintexts {
		postgres.MustRun(fmt.Sprintf("ALTER ROLE prepared PASSWORD '%s'", plaintext))
		expected, isValid := ParseVerifier(postgres.MustRun("SELECT rolpassword FROM pg_authid WHERE rolname = 'prepared'"))
		require.True(t, isValid)
		client, err := scram.SHA256.NewClientUnprepped("", preparePassword(plaintext), "")
		require.NoError(t, err)
		actual, err := client.GetStoredCredentialsWithError(expected.KeyFactors)
		require.NoError(t, err)
		require.Equal(t, expected.StoredKey, actual.StoredKey, "%+q", plaintext)
	}
}
