package pgwire

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/activity"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	startupTimeout = 30 * time.Second
	// maxStartupBytes limits the messages of a client that is not authenticated.
	maxStartupBytes = inputBufferBytes

	// A startup packet begins with a protocol version or one of the request codes.
	protocolMajorVersion = 3
	cancelRequestCode    = 80877102
	tlsRequestCode       = 80877103
	gssRequestCode       = 80877104

	protocolOptionPrefix = "_pq_."
)

// startUp negotiates encryption, authenticates the client and opens its session.
func (c *connection) startUp() error {
	c.socket.setDeadline(time.Now().Add(startupTimeout))
	parameters, err := c.readStartupParameters()
	if err != nil {
		return err
	}
	if c.server.config.RequireTLS && !c.isEncrypted() {
		return sqlerror.New(pgerrcode.InvalidAuthorizationSpecification, "the gateway requires TLS").
			WithHint("Connect with sslmode=verify-full.")
	}
	login, err := c.server.engine.FindLogin(parameters["user"])
	if err != nil {
		return err
	}
	if err := c.authenticate(parameters["user"], login); err != nil {
		return err
	}
	c.output.writeEncoded(&pgproto3.AuthenticationOk{})
	if database := cmp.Or(parameters["database"], parameters["user"]); database != catalog.DatabaseName {
		return sqlerror.Newf(pgerrcode.InvalidCatalogName, `database "%s" does not exist`, database).
			WithHint(`The only database is "` + catalog.DatabaseName + `".`)
	}
	settings, err := parseStartupSettings(parameters)
	if err != nil {
		return err
	}
	c.session, err = c.server.engine.OpenSession(c, login, c.socket.RemoteAddr().String(), settings)
	if err != nil {
		return err
	}
	if err := c.applyReplicationParameter(parameters["replication"]); err != nil {
		return err
	}
	c.socket.setDeadline(time.Time{})
	if err := c.server.addSession(c); err != nil {
		return err
	}
	c.output.writeEncoded(&pgproto3.BackendKeyData{ProcessID: uint32(c.session.GetBackend().ProcessID), SecretKey: c.session.GetBackend().CancelKey[:]})
	return c.sendReady()
}

func (c *connection) isEncrypted() bool { return c.stream != &c.socket }

// readStartupParameters answers the requests that may precede the startup message, and decodes it.
func (c *connection) readStartupParameters() (map[string]string, error) {
	for {
		packet, err := c.readStartupPacket()
		if err != nil {
			return nil, err
		}
		d := decoder{data: packet}
		switch code := d.readInt32(); {
		case code == tlsRequestCode && c.server.config.TLS != nil && !c.isEncrypted():
			err = c.startTLS()
		case code == tlsRequestCode || code == gssRequestCode:
			_, err = c.stream.Write([]byte{'N'})
		case code == cancelRequestCode:
			c.handleCancelRequest(d.readInt32(), d.data)
			return nil, errDisconnected
		case code>>16 == protocolMajorVersion:
			return c.decodeStartupMessage(&d, code&0xffff)
		default:
			return nil, sqlerror.Newf(pgerrcode.FeatureNotSupported,
				"unsupported frontend protocol %d.%d: the server supports 3.0", code>>16, code&0xffff)
		}
		if err != nil {
			return nil, errDisconnected
		}
	}
}

func (c *connection) readStartupPacket() ([]byte, error) {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(c.input.reader, length[:]); err != nil {
		return nil, err
	}
	c.input.unreadBytes = int(binary.BigEndian.Uint32(length[:])) - lengthBytes
	if c.input.unreadBytes < lengthBytes || c.input.unreadBytes > maxStartupBytes {
		return nil, sqlerror.New(pgerrcode.ProtocolViolation, "invalid length of startup packet")
	}
	return c.input.readBody(maxStartupBytes)
}

func (c *connection) startTLS() error {
	// Bytes that arrived before the handshake would be taken for encrypted ones.
	if c.input.reader.Buffered() > 0 {
		return errMalformedMessage
	}
	if _, err := c.stream.Write([]byte{'S'}); err != nil {
		return err
	}
	stream := tls.Server(&c.socket, c.server.config.TLS)
	c.setStream(stream)
	return stream.Handshake()
}

func (c *connection) handleCancelRequest(processID int32, key []byte) {
	if len(key) == activity.CancelKeyBytes {
		c.server.engine.GetRegistry().CancelWithKey(context.Background(), processID, [activity.CancelKeyBytes]byte(key))
	}
}

func (c *connection) decodeStartupMessage(d *decoder, minorVersion int32) (map[string]string, error) {
	parameters := map[string]string{}
	var unknownOptions []string
	for name := string(d.readString()); name != ""; name = string(d.readString()) {
		switch value := string(d.readString()); {
		case strings.HasPrefix(name, protocolOptionPrefix):
			unknownOptions = append(unknownOptions, name)
		case isSettingParameter(strings.ToLower(name)):
			// The last value of a setting wins, whatever the case of its name.
			parameters[strings.ToLower(name)] = value
		default:
			parameters[name] = value
		}
	}
	if minorVersion > 0 || len(unknownOptions) > 0 {
		c.output.writeEncoded(&pgproto3.NegotiateProtocolVersion{
			NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: unknownOptions,
		})
	}
	return parameters, d.finish()
}

func isSettingParameter(name string) bool {
	return name != "user" && name != "database" && name != "options" && name != "replication"
}

// parseStartupSettings returns the session settings among parameters by lower-case name. They override those
// that the parameter "options" gives as "-c name=value" or "--name=value".
func parseStartupSettings(parameters map[string]string) (map[string]string, error) {
	const escapedSpace = "\x00" // A parameter cannot contain NUL.
	settings := map[string]string{}
	options := strings.NewReplacer(`\\`, `\`, `\ `, escapedSpace).Replace(parameters["options"])
	for option := range strings.FieldsSeq(options) {
		if option == "-c" {
			continue
		}
		name, value, hasValue := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(option, "-c"), "--"), "=")
		if !hasValue {
			return nil, sqlerror.Newf(pgerrcode.SyntaxError, "invalid startup option %q: expected -c name=value", option)
		}
		settings[strings.ToLower(strings.ReplaceAll(name, "-", "_"))] = strings.ReplaceAll(value, escapedSpace, " ")
	}
	for name, value := range parameters {
		if isSettingParameter(name) {
			settings[strings.ToLower(name)] = value
		}
	}
	return settings, nil
}
