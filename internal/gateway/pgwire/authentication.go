package pgwire

import (
	"crypto/rand"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/password"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

// authenticator caches the SCRAM-SHA-256 keys of the administrator's current password, which are slow to derive.
type authenticator struct {
	mutex       sync.Mutex
	plaintext   string
	credentials scram.StoredCredentials
}

// getCredentials returns the keys that user must prove to know. Those of a user without a password match no proof,
// and have a salt that does not give this away by changing between attempts.
func (a *authenticator) getCredentials(user, verifier, administratorPassword string) (_ scram.StoredCredentials, err error) {
	if credentials, isValid := password.ParseVerifier(verifier); isValid {
		return credentials, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.credentials.Iters == 0 || administratorPassword != a.plaintext {
		a.plaintext = administratorPassword
		a.credentials, err = password.NewCredentials(administratorPassword)
	}
	if user == catalog.AdministratorName {
		return a.credentials, err
	}
	salt := sha256.Sum256(slices.Concat(a.credentials.ServerKey, []byte(user)))
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(salt[:password.SaltBytes]), Iters: password.IterationCount}, StoredKey: []byte(rand.Text()),
	}, err
}

// authenticate returns nil if the client proves to be user. A wrong user name, a role that cannot log in and a wrong
// password cannot be told apart.
func (c *connection) authenticate(user string, login session.Login) error {
	isValid := login.IsAllowed()
	if c.server.config.GetPassword != nil {
		credentials, err := c.server.authenticator.getCredentials(user, login.GetVerifier(), c.server.config.GetPassword())
		if err != nil {
			return err
		}
		hasPassword, err := c.exchangeProofs(credentials)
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

func (c *connection) exchangeProofs(credentials scram.StoredCredentials) (hasPassword bool, err error) {
	var initial pgproto3.SASLInitialResponse
	if err := c.exchangeMessages(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{password.Mechanism}}, &initial); err != nil {
		return false, err
	}
	// The user name in a SCRAM message is unused: the startup message has the real one.
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
	if err != nil {
		return false, err
	}
	conversation := server.NewConversation()
	challenge, err := conversation.Step(string(initial.Data))
	if err != nil || initial.AuthMechanism != password.Mechanism {
		return false, sqlerror.New(pgerrcode.ProtocolViolation, "malformed SCRAM message")
	}
	var proof pgproto3.SASLResponse
	if err := c.exchangeMessages(&pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}, &proof); err != nil {
		return false, err
	}
	signature, err := conversation.Step(string(proof.Data))
	hasPassword = err == nil && conversation.Valid()
	if hasPassword {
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
