package state

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// eraseJobFailures keeps only the SQLSTATE of each failure, since its texts quote rows. So do the statistics of replaced tables.
func (s *state) eraseJobFailures(request *metapb.ErasureTimestamp) (*metapb.ErasureTimestamp, error) {
	for _, job := range s.jobs {
		if job.Failure != nil && job.EndTimestamp <= request.Timestamp {
			job.Failure = &metapb.JobFailure{Code: job.Failure.Code, Message: "'ordex admin erase' has removed the error message"}
		}
	}
	s.replacedTables = slices.DeleteFunc(s.replacedTables, func(replaced *metapb.ReplacedTable) bool { return replaced.Timestamp <= request.Timestamp })
	s.publish(&metapb.Update{})
	return &metapb.ErasureTimestamp{Timestamp: s.view.Timestamp}, nil
}

// PurgeCheckpoints replaces all checkpoints by one of the current state. It fails if an abandoned one exists: that may be
// the last copy of commits, so only the operator deletes it (I23).
func (m *Machine) PurgeCheckpoints() error {
	if err := m.fileSystem.Remove(m.checkpointPath + previousSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// This also syncs the directory.
	if err := m.saveState(m.checkpointPath); err != nil {
		return err
	}
	directory := m.fileSystem.PathDir(m.checkpointPath)
	fileNames, err := m.fileSystem.List(directory)
	for _, fileName := range fileNames {
		if strings.HasPrefix(fileName, checkpointFileName+abandonedSuffix) {
			return fmt.Errorf("%s has an abandoned state: delete the file, then erase again", m.fileSystem.PathJoin(directory, fileName))
		}
	}
	return err
}
