package upgrade

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestConcurrentCommitsAtVersion2ShareNoName(t *testing.T) {
	c, first, remote := startAtVersion2(t)
	sessions, nameCount := []*sqltest.Client{remote, sqltest.Connect(t, c.DSNs[0])}, 0
	for statement, expected := range map[string]string{
		"CREATE TYPE item_%d AS ENUM ('a')": "ERROR 40001", "CREATE SEQUENCE item_%d_id_seq": "ERROR 40001",
		"CREATE TABLE item_%d (id serial)": "ERROR 42P07", "CREATE TABLE other_%d (id serial)": "COMMIT",
	} {
		for index := range 10 {
			second := sessions[index%2]
			nameCount++
			first.MustRun(fmt.Sprintf("BEGIN; CREATE TABLE item_%d (id serial)", nameCount))
			second.MustRun("BEGIN; " + fmt.Sprintf(statement, nameCount))
			var outcomes [2]string
			var committing sync.WaitGroup
			committing.Go(func() { outcomes[0] = first.Run("COMMIT") })
			outcomes[1] = second.Run("COMMIT")
			committing.Wait()
			require.ElementsMatch(t, []string{"COMMIT", expected}, outcomes, statement)
		}
	}
}
