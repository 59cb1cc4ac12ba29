package pgwire

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

const (
	scramMechanism      = "SCRAM-SHA-256"
	scramIterationCount = 4096
)

// authenticator caches the SCRAM-SHA-256 keys of the current password, which are slow to derive.
type authenticator struct {
	mutex    sync.Mutex
	password string
	server   *scram.Server
}

func (a *authenticator) beginConversation(password string) (*scram.ServerConversation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.server == nil || password != a.password {
		server, err := newSCRAMServer(password)
		if err != nil {
			return nil, err
		}
		a.password, a.server = password, server
	}
	return a.server.NewConversation(), nil
}

func newSCRAMServer(password string) (*scram.Server, error) {
	client, err := scram.SHA256.NewClient(session.UserName, password, "")
	if err != nil {
		// PostgreSQL clients use a password as it is if SASLprep refuses it.
		if client, err = scram.SHA256.NewClientUnprepped(session.UserName, password, ""); err != nil {
			return nil, errors.New("the password is not valid for SCRAM")
		}
	}
	credentials, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: rand.Text(), Iters: scramIterationCount})
	if err != nil {
		return nil, fmt.Errorf("derive SCRAM credentials: %w", err)
	}
	// The user name in a SCRAM message is unused: the startup message has the real one.
	return scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
}

// authenticate returns nil if the client proves to be user. A wrong user name and a wrong password
// cannot be told apart.
func (c *connection) authenticate(user string) error {
	isValid := user == session.UserName
	if c.server.config.GetPassword != nil {
		hasPassword, err := c.exchangeProofs(isValid)
		if err != nil {
			return err
		}
		isValid = isValid && hasPassword
	}
	if isValid {
		return nil
	}
	authenticationFailureCount.Inc()
	slog.Warn("client authentication failed", "address", c.socket.RemoteAddr().String())
	return sqlerror.Newf(pgerrcode.InvalidPassword, `password authentication failed for user "%s"`, user)
}

func (c *connection) exchangeProofs(isUserValid bool) (hasPassword bool, err error) {
	var initial pgproto3.SASLInitialResponse
	if err := c.exchangeMessages(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramMechanism}}, &initial); err != nil {
		return false, err
	}
	conversation, err := c.server.authenticator.beginConversation(c.server.config.GetPassword())
	if err != nil {
		return false, err
	}
	challenge, err := conversation.Step(string(initial.Data))
	if err != nil || initial.AuthMechanism != scramMechanism {
		return false, sqlerror.New(pgerrcode.ProtocolViolation, "malformed SCRAM message")
	}
	var proof pgproto3.SASLResponse
	if err := c.exchangeMessages(&pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}, &proof); err != nil {
		return false, err
	}
	signature, err := conversation.Step(string(proof.Data))
	hasPassword = err == nil && conversation.Valid()
	if hasPassword && isUserValid {
		c.output.writeEncoded(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	}
	return hasPassword, nil
}

func (c *connection) exchangeMessages(request pgproto3.BackendMessage, response pgproto3.FrontendMessage) error {
	c.output.writeEncoded(request)
	if err := c.output.flush(); err != nil {
		return err
	}
	messageType, err := c.input.readHeader()
	if err != nil {
		return err
	}
	body, err := c.input.readBody(maxStartupBytes)
	if err == nil && (messageType != messagePassword || response.Decode(body) != nil) {
		return sqlerror.New(pgerrcode.ProtocolViolation, "expected a SASL response")
	}
	return err
}
