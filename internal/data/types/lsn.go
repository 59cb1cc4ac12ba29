package types

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// NewLSN returns a pg_lsn. It is big-endian bytes, which compare as the unsigned number does.
func NewLSN(position uint64) Datum { return NewBytes(binary.BigEndian.AppendUint64(nil, position)) }

// LSN returns the value of a pg_lsn.
func (d Datum) LSN() uint64 { return binary.BigEndian.Uint64(d.Bytes()) }

func appendLSNText(buffer []byte, value Datum, _ *Environment) []byte {
	return fmt.Appendf(buffer, "%X/%X", value.LSN()>>32, uint32(value.LSN()))
}

func parseLSNText(data []byte, _ *Environment) (Datum, error) {
	const maxDigitCount = 8
	highText, lowText, _ := strings.Cut(string(data), "/")
	high, highError := strconv.ParseUint(highText, 16, 32)
	low, lowError := strconv.ParseUint(lowText, 16, 32)
	if highError != nil || lowError != nil || max(len(highText), len(lowText)) > maxDigitCount {
		return Null, sqlerror.Newf(pgerrcode.InvalidTextRepresentation, `invalid input syntax for type pg_lsn: "%s"`, data)
	}
	return NewLSN(high<<32 | low), nil
}

func parseLSNBinary(data []byte, environment *Environment) (Datum, error) {
	value, err := parseInt8Binary(data, environment)
	return NewLSN(uint64(value.Int())), err
}
