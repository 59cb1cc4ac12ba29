package simulation

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledSlotsDoNotKeepDroppedTables(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, filepath.Join(t.TempDir(), "archive"), 1, "--gc-delay=1s")
		a.query("CREATE TABLE notes (content text); CREATE TABLE drafts (content text); INSERT INTO drafts VALUES ('small')")
		content, random := make([]byte, 256<<10), rand.NewChaCha8([32]byte{})
		for range 100 {
			_, _ = random.Read(content)
			a.query(fmt.Sprintf("INSERT INTO notes VALUES ('%x')", content))
		}
		time.Sleep(time.Minute)
		a.startArchiving(day)
		a.query("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')")
		consumer, err := openSession(a.gateways[0], nil)
		require.NoError(t, err)
		defer consumer.close()
		_, err = consumer.send(simpleQuery, "SELECT pg_create_logical_replication_slot('claimed', 'pgoutput', true)")
		require.NoError(t, err)
		listInvalidSlots := func() (names []string) {
			time.Sleep(time.Minute)
			status, err := a.admin.GetStatus(t.Context())
			require.NoError(t, err)
			for _, slot := range status.Slots {
				if slot.State == "invalid" {
					require.Contains(t, slot.Problem, "dropped tables")
					names = append(names, slot.Name)
				}
			}
			return names
		}

		a.query(fmt.Sprintf("CALL ordex_restore('%s', '', 't', 'restored')", a.location))
		a.runOutage(func() {
			a.query("CREATE INDEX ON t (n)")
			a.query("DROP TABLE drafts")
			require.Empty(t, listInvalidSlots())
			a.query("DROP TABLE notes")
			require.Equal(t, []string{a.location, "idle"}, listInvalidSlots())
		})
		a.requireRestorable(a.insertRow())
	})
}
