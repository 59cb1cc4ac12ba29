package replication_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
)

const (
	fileGracePeriod  = 3 * time.Second
	fileCopyDuration = 250 * time.Millisecond
)

// expiringFileStore has one file per command, and deletes an unreferenced file after fileGracePeriod.
type expiringFileStore struct {
	simulatedFiles
	mutex                                sync.Mutex
	files                                map[string]*expiringFile
	copyCount, fetchCount, maxFetchCount int
}

type expiringFile struct {
	store          *expiringFileStore
	referenceCount int
	retainUntil    time.Time
}

func (f *expiringFile) IsObsolete() bool { return false }

func (f *expiringFile) Release() {
	f.store.mutex.Lock()
	defer f.store.mutex.Unlock()
	f.referenceCount--
}

func (s *expiringFileStore) Acquire(_ uint32, command []byte) (replication.EntryFiles, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.files[string(command)]
	if file == nil || file.referenceCount == 0 && time.Now().After(file.retainUntil) {
		return &expiringFile{store: s}, false
	}
	file.referenceCount++
	return file, true
}

func (s *expiringFileStore) Fetch(ctx context.Context, commands [][]byte, _ []string, _ bool) error {
	s.addFetchCount(1)
	defer s.addFetchCount(-1)
	err := wait.Sleep(ctx, time.Duration(len(commands))*fileCopyDuration)
	if err == nil {
		s.addFiles(commands...)
	}
	return err
}

func (s *expiringFileStore) addFetchCount(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fetchCount += delta
	s.maxFetchCount = max(s.maxFetchCount, s.fetchCount)
}

func (s *expiringFileStore) addFiles(commands ...[]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, command := range commands {
		s.files[string(command)] = &expiringFile{store: s, retainUntil: time.Now().Add(fileGracePeriod)}
		s.copyCount++
	}
}

func TestReplicaCatchesUpWhenFetchesOutlastTheGracePeriod(t *testing.T) {
	const groupCount, entryCount = 3, 80
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		for _, store := range c.listStores() {
			store.files.hasFile.Store(true)
		}
		lagging := c.listStores()[0]
		c.crash(lagging)
		fileStore := &expiringFileStore{files: map[string]*expiringFile{}}
		lastPositions := map[uint32]replication.Position{}
		var prefetched [][]byte
		for groupID := uint32(1); groupID <= groupCount; groupID++ {
			c.waitUntil(func() error { return c.write(groupID) })
			for index := range entryCount {
				command := fmt.Appendf(nil, "%s%d/%d", fileCommand, groupID, index)
				position, _, err := getReplica(c.findLeaderMachine(groupID), groupID).Propose(t.Context(), command)
				require.NoError(t, err)
				lastPositions[groupID] = position
				if index%2 == 1 {
					prefetched = append(prefetched, command)
				}
			}
		}
		fileStore.addFiles(prefetched...)
		lagging.fileStore = fileStore
		c.start(lagging)

		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		for groupID, position := range lastPositions {
			require.NoError(t, getReplica(lagging, groupID).WaitApplied(ctx, position), "group %d", groupID)
		}
		time.Sleep(recoveryTimeout)
		fileStore.mutex.Lock()
		defer fileStore.mutex.Unlock()
		require.Equal(t, groupCount*entryCount, fileStore.copyCount, "each file is copied once")
		require.Equal(t, 2, fileStore.maxFetchCount, "concurrent fetches")
		for command, file := range fileStore.files {
			require.LessOrEqual(t, file.referenceCount, 1, "only the log references the file of %q", command)
		}
	})
}
