package pgwire

import (
	"bytes"
	"encoding/binary"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

var errMalformedMessage = sqlerror.New(pgerrcode.ProtocolViolation, "invalid message format")

// decoder reads the fields of a message body without allocating, which pgproto3 cannot. After the
// first error every field is zero, and finish returns that error.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) readBytes(length int) []byte {
	if d.err != nil || length < 0 || length > len(d.data) {
		d.fail(errMalformedMessage)
		return nil
	}
	field := d.data[:length:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

func (d *decoder) readByte() byte {
	if field := d.readBytes(1); d.err == nil {
		return field[0]
	}
	return 0
}

func (d *decoder) readUint16() int {
	if field := d.readBytes(2); d.err == nil {
		return int(binary.BigEndian.Uint16(field))
	}
	return 0
}

func (d *decoder) readInt32() int32 {
	if field := d.readBytes(4); d.err == nil {
		return int32(binary.BigEndian.Uint32(field))
	}
	return 0
}

// readString reads a NUL-terminated string.
func (d *decoder) readString() []byte {
	field := d.readBytes(bytes.IndexByte(d.data, 0))
	d.readBytes(1)
	return field
}

func (d *decoder) appendFormats(formats []types.Format) []types.Format {
	for count := d.readUint16(); count > 0 && d.err == nil; count-- {
		format := types.Format(d.readUint16())
		if format != types.TextFormat && format != types.BinaryFormat {
			d.fail(sqlerror.Newf(pgerrcode.InvalidParameterValue, "unsupported format code: %d", format))
		}
		formats = append(formats, format)
	}
	return formats
}

// finish returns an error unless the fields were well formed and made up the whole body.
func (d *decoder) finish() error {
	if len(d.data) > 0 {
		d.fail(errMalformedMessage)
	}
	return d.err
}

// decodeBind sets binding, whose slices it reuses, to the fields of a Bind message.
func decodeBind(body []byte, binding *session.Binding) error {
	const nullLength = -1
	d := decoder{data: body}
	binding.PortalName, binding.StatementName = d.readString(), d.readString()
	binding.ParameterFormats = d.appendFormats(binding.ParameterFormats[:0])
	binding.Parameters = binding.Parameters[:0]
	for count := d.readUint16(); count > 0 && d.err == nil; count-- {
		var value []byte
		if length := d.readInt32(); length != nullLength {
			value = d.readBytes(int(length))
		}
		binding.Parameters = append(binding.Parameters, value)
	}
	binding.ResultFormats = d.appendFormats(binding.ResultFormats[:0])
	return d.finish()
}

// decodeParse returns the fields of a Parse message.
func decodeParse(body []byte) (name, text string, parameterTypes []types.Type, err error) {
	d := decoder{data: body}
	name, text = string(d.readString()), string(d.readString())
	for count := d.readUint16(); count > 0 && d.err == nil; count-- {
		oid := uint32(d.readInt32())
		parameterType, isKnown := types.LookupOID(oid, -1)
		if oid >= catalog.FirstUserOID {
			// The session looks it up in the catalog.
			parameterType = types.NewEnumType(types.Enum{OID: oid})
		} else if !isKnown {
			d.fail(sqlerror.Newf(pgerrcode.FeatureNotSupported,
				"type OID %d of parameter $%d is not supported", oid, len(parameterTypes)+1))
		}
		parameterTypes = append(parameterTypes, parameterType)
	}
	return name, text, parameterTypes, d.finish()
}

// decodeTarget returns the fields of a Describe or Close message.
func decodeTarget(body []byte) (isPortal bool, name []byte, err error) {
	d := decoder{data: body}
	kind, name := d.readByte(), d.readString()
	if kind != 'P' && kind != 'S' {
		d.fail(errMalformedMessage)
	}
	return kind == 'P', name, d.finish()
}
