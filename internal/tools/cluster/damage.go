package cluster

import (
	"errors"
	"os"
)

// FlipBit inverts one bit of a file in place, as a failing device would, so that a process which has it open sees the change.
func FlipBit(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var content [1]byte
	_, err = file.ReadAt(content[:], offset)
	if err == nil {
		_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
