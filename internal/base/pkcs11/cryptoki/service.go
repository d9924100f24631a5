// Package cryptoki is the helper process of package pkcs11. It calls a module without cgo, but a program that imports
// it is linked dynamically, so only marrow-pkcs11 does.
package cryptoki

import (
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"time"

	"marlowe.example/marrow/internal/base/pkcs11"
)

// maxSessionCount bounds the concurrent operations on one key.
const maxSessionCount = 16

// service has the methods that package pkcs11 calls. It calls Open, Login and SelectKey once each, in that order.
type service struct {
	module       *module
	slot         ulong
	firstSession session
	isThreadSafe bool
	privateKey   ulong
	idleSessions chan session
}

// Serve answers calls until standard input ends.
func Serve() error {
	output, err := detachOutput()
	s, server := new(service), rpc.NewServer()
	if err = errors.Join(err, server.RegisterName(pkcs11.ServiceName, s)); err != nil {
		return err
	}
	server.ServeConn(parentConnection{output})
	if s.module == nil {
		return nil
	}
	// The failure of a token that is gone is no news to the parent.
	_ = s.module.callFunction(functionFinalize, nullPointer)
	return nil
}

type parentConnection struct{ *os.File }

// Read ends the process soon after the parent has, even if the module hangs.
func (parentConnection) Read(data []byte) (int, error) {
	count, err := os.Stdin.Read(data)
	if err != nil {
		time.AfterFunc(pkcs11.ExitTimeout, func() { os.Exit(1) })
	}
	return count, err
}

func (s *service) initializeModule(request *pkcs11.OpenRequest) (err error) {
	path := request.ModulePath
	if path == "" {
		if path, err = findModule(request.ModuleName); err != nil {
			return err
		}
	}
	if s.module, err = loadModule(path); err != nil {
		return err
	}
	err = s.module.callFunction(functionInitialize, structure{nullPointer, nullPointer, nullPointer, nullPointer, ckfOSLockingOK, nullPointer})
	if s.isThreadSafe = err == nil; errors.Is(err, ckrCantLock) {
		return s.module.callFunction(functionInitialize, nullPointer)
	}
	return err
}

// Open loads the module, and opens a session with the token.
func (s *service) Open(request *pkcs11.OpenRequest, state *pkcs11.TokenState) error {
	if err := s.initializeModule(request); err != nil {
		return err
	}
	found, err := s.module.findToken(request.TokenAttributes)
	if err != nil {
		return err
	}
	names := found.attributes
	*state = pkcs11.TokenState{
		Identity: fmt.Sprintf("%q", []string{names["manufacturer"], names["model"], names["serial"], names["token"]}), Label: names["token"],
		NeedsLogin: found.flags&ckfLoginRequired != 0, HasPINPad: found.flags&ckfProtectedAuthenticationPath != 0,
		IsPINLocked: found.flags&ckfUserPINLocked != 0, HasOneRemainingAttempt: found.flags&ckfUserPINFinalTry != 0,
	}
	s.slot = found.slot
	s.firstSession, err = s.module.openSession(s.slot, 0)
	return err
}

// Login makes one attempt, which counts for all sessions.
func (s *service) Login(pin string, result *pkcs11.LoginResult) error {
	pinBytes := nullPointer
	if pin != "" {
		pinBytes = []byte(pin)
	}
	err := s.module.callFunction(functionLogin, s.firstSession.handle, ckuUser, pinBytes, len(pinBytes))
	result.IsPINRejected = errors.Is(err, ckrPINIncorrect) || errors.Is(err, ckrPINInvalid) || errors.Is(err, ckrPINLenRange)
	if result.IsPINRejected || errors.Is(err, ckrUserAlreadyLoggedIn) {
		return nil
	}
	return err
}

// SelectKey finds or generates the key, and opens as many sessions as the token allows.
func (s *service) SelectKey(request *pkcs11.KeyRequest, description *pkcs11.KeyDescription) (err error) {
	selector := buildSelector(request.ObjectAttributes)
	if request.NewCurve != "" {
		writer, err := s.module.openSession(s.slot, ckfRWSession)
		if err == nil {
			err = writer.generateKeyPair(request.NewCurve, selector)
		}
		if err != nil {
			return err
		}
	}
	if s.privateKey, *description, err = s.firstSession.findKeyPair(selector); err != nil {
		return err
	}
	s.openSessions()
	return nil
}

// openSessions stops at the first failure, which is how a token shows its limit.
func (s *service) openSessions() {
	s.idleSessions = make(chan session, maxSessionCount)
	s.idleSessions <- s.firstSession
	for s.isThreadSafe && len(s.idleSessions) < maxSessionCount {
		next, err := s.module.openSession(s.slot, 0)
		if err != nil {
			return
		}
		s.idleSessions <- next
	}
}

func (s *service) runInSession(operation func(session, ulong, []byte) ([]byte, error), input []byte, output *[]byte) (err error) {
	idle := <-s.idleSessions
	defer func() { s.idleSessions <- idle }()
	*output, err = operation(idle, s.privateKey, input)
	return err
}

// Sign returns the Ed25519 signature of message.
func (s *service) Sign(message []byte, signature *[]byte) error {
	err := s.runInSession(session.signMessage, message, signature)
	if errors.Is(err, ckrDataLenRange) {
		return pkcs11.ErrMessageTooLong
	}
	return err
}

// DeriveSecret returns the X25519 result for remoteKey.
func (s *service) DeriveSecret(remoteKey []byte, secret *[]byte) error {
	return s.runInSession(session.deriveSecret, remoteKey, secret)
}
