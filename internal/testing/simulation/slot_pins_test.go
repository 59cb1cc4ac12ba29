package simulation

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

// runSlotPinTest starts run with a continuous backup, and a table notes that takes over a tenth of each disk.
func runSlotPinTest(t *testing.T, run func(*archiveTest)) {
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
		run(a)
	})
}

func (a *archiveTest) listInvalidSlotsAfter(delay time.Duration) (names []string) {
	time.Sleep(delay)
	status, err := a.admin.GetStatus(a.t.Context())
	require.NoError(a.t, err)
	for _, slot := range status.Slots {
		if slot.State == "invalid" {
			require.Contains(a.t, slot.Problem, "dropped tables")
			names = append(names, slot.Name)
		}
	}
	return names
}

func (a *archiveTest) restoreTableAs(name, newName string) {
	a.query(fmt.Sprintf("CALL ordex_restore('%s', '', '%s', '%s')", a.location, name, newName))
}

func TestStalledSlotsDoNotKeepDroppedTables(t *testing.T) {
	runSlotPinTest(t, func(a *archiveTest) {
		a.query("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')")
		consumer, err := openSession(a.gateways[0], nil)
		require.NoError(a.t, err)
		defer consumer.close()
		_, err = consumer.send(simpleQuery, "SELECT pg_create_logical_replication_slot('claimed', 'pgoutput', true)")
		require.NoError(a.t, err)

		a.restoreTableAs("t", "restored")
		a.runOutage(func() {
			a.query("CREATE INDEX ON t (n)")
			a.query("DROP TABLE drafts")
			require.Empty(a.t, a.listInvalidSlotsAfter(time.Minute))
			a.query("DROP TABLE notes")
			require.Equal(a.t, []string{a.location, "idle", "claimed"}, a.listInvalidSlotsAfter(time.Minute))
		})
		a.requireRestorable(a.insertRow())
	})
}

// replicationClient takes each message after messageDelay, and ends its stream at endTime.
type replicationClient struct {
	session.Client
	messageDelay time.Duration
	endTime      time.Time
	// If confirmsChanges, every other poll finds a status that confirms all messages.
	confirmsChanges, hasSentStatus bool
	// If answersKeepalives, so does the poll after a request for a reply.
	answersKeepalives, isReplyRequested bool
}

func (*replicationClient) BeginCopyBoth()                          {}
func (*replicationClient) EndCopyBoth(bool)                        {}
func (*replicationClient) FlushWithin(time.Duration) (bool, error) { return true, nil }

func (c *replicationClient) SendCopyData(data []byte) (isFull bool) {
	if data[0] == 'w' {
		time.Sleep(c.messageDelay)
	} else if c.answersKeepalives && data[len(data)-1] != 0 {
		c.isReplyRequested = true
	}
	return true
}

func (c *replicationClient) PollCopyData() ([]byte, error) {
	if time.Now().After(c.endTime) {
		return nil, io.EOF
	}
	if c.hasSentStatus = c.confirmsChanges && !c.hasSentStatus; !c.hasSentStatus && !c.isReplyRequested {
		return nil, nil
	}
	c.isReplyRequested = false
	return fmt.Appendf(nil, "r%s\x00", bytes.Repeat([]byte{0x7f}, 32)), nil
}

// streamSlot reads the publication "shop" for duration.
func (a *archiveTest) streamSlot(name string, client replicationClient, duration time.Duration) error {
	consumer, err := openSession(a.gateways[0], map[string]string{"wal_sender_timeout": "0"})
	if err != nil {
		return err
	}
	defer consumer.close()
	consumer.Client, client.endTime = &client, time.Now().Add(duration)
	if err = consumer.server.AcceptReplicationCommands(); err == nil {
		_, err = consumer.send(simpleQuery, "START_REPLICATION SLOT "+name+" LOGICAL 0/0 (proto_version '1', publication_names 'shop')")
	}
	return err
}

func TestOnlyConsumersThatProgressKeepDroppedTables(t *testing.T) {
	runSlotPinTest(t, func(a *archiveTest) {
		a.query("CREATE PUBLICATION shop FOR ALL TABLES")
		for _, name := range []string{"reconnecting", "failing", "unconfirmed", "blocked"} {
			a.query(fmt.Sprintf("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')", name))
		}
		a.restoreTableAs("t", "restored")
		a.query("DROP TABLE notes")
		// The 100 restored rows take this client 200 s.
		slowClient := replicationClient{messageDelay: 2 * time.Second, confirmsChanges: true}
		var tasks sync.WaitGroup
		defer tasks.Wait()
		tasks.Go(func() {
			for _, duration := range []time.Duration{10, 10, 10, 10, 240} {
				assert.NoError(a.t, a.streamSlot("reconnecting", slowClient, duration*time.Second))
			}
		})
		tasks.Go(func() {
			for attempt := 0; attempt < 50 && a.streamSlot("failing", slowClient, 4*time.Second) == nil; attempt++ {
				time.Sleep(time.Second)
			}
		})
		// These two end with the invalidation or with their duration.
		tasks.Go(func() { _ = a.streamSlot("unconfirmed", replicationClient{}, 4*time.Minute) })
		tasks.Go(func() { _ = a.streamSlot("blocked", replicationClient{messageDelay: 4 * time.Minute}, time.Minute) })
		tasks.Go(func() {
			for range 40 {
				_, err := a.send("INSERT INTO drafts VALUES ('later')")
				assert.NoError(a.t, err)
				time.Sleep(5 * time.Second)
			}
		})
		require.Empty(a.t, a.listInvalidSlotsAfter(90*time.Second))
		require.Equal(a.t, []string{"failing", "unconfirmed", "blocked"}, a.listInvalidSlotsAfter(90*time.Second))
	})
}

// PostgreSQL confirms nothing by itself while more messages are waiting.
func TestBusyConsumerIsAskedToConfirmAnImport(t *testing.T) {
	runSlotPinTest(t, func(a *archiveTest) {
		a.query("CREATE PUBLICATION shop FOR ALL TABLES")
		a.query("SELECT pg_create_logical_replication_slot('busy', 'pgoutput')")
		a.restoreTableAs("t", "first_copy")
		var tasks sync.WaitGroup
		defer tasks.Wait()
		// Each restore takes this client 200 s.
		tasks.Go(func() {
			assert.NoError(a.t, a.streamSlot("busy", replicationClient{messageDelay: 2 * time.Second, answersKeepalives: true}, 7*time.Minute))
		})
		time.Sleep(10 * time.Second)
		a.restoreTableAs("t", "second_copy")
		a.query("DROP TABLE notes")
		require.Empty(a.t, a.listInvalidSlotsAfter(6*time.Minute))
	})
}

func TestInvalidationWithinAnImportGivesItsReason(t *testing.T) {
	runSlotPinTest(t, func(a *archiveTest) {
		a.query("CREATE PUBLICATION shop FOR ALL TABLES")
		a.query("SELECT pg_create_logical_replication_slot('unconfirmed', 'pgoutput')")
		a.restoreTableAs("drafts", "first_copy")
		var tasks sync.WaitGroup
		defer tasks.Wait()
		// The second restore has many pages, and takes this client 500 s.
		tasks.Go(func() {
			err := a.streamSlot("unconfirmed", replicationClient{messageDelay: 5 * time.Second}, 10*time.Minute)
			assert.True(a.t, sqlerror.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState), "the stream ended with %v", err)
			assert.ErrorContains(a.t, err, "dropped tables")
		})
		time.Sleep(10 * time.Second)
		a.restoreTableAs("notes", "second_copy")
		a.query("DROP TABLE notes, second_copy")
	})
}
