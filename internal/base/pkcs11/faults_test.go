package pkcs11_test

import (
	"crypto/ecdh"
	"encoding/json"
	"errors"
	"io"
	"net/rpc"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/testing/softhsm"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// TestMain is also a helper with a mock token, for the faults that SoftHSM never has.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == pkcs11.HelperName {
		server := rpc.NewServer()
		testnet.Must(0, server.RegisterName(pkcs11.ServiceName, new(MockToken)))
		server.ServeConn(struct {
			io.Reader
			io.WriteCloser
		}{os.Stdin, os.Stdout})
		return
	}
	defer softhsm.RemoveFiles()
	m.Run()
}

const mockAttemptCount = 3

// MockToken keeps its state in the file that the URI names as the module.
type MockToken struct {
	path string

	PIN                       string
	WrongPINCount, LoginCount int
	KeySeed                   byte
	Curve                     pkcs11.Curve
	IsFaulty, IsHanging       bool
}

func (m *MockToken) loadState() *MockToken {
	state := &MockToken{path: m.path}
	return testnet.Must(state, json.Unmarshal(testnet.Must(os.ReadFile(m.path)), state))
}

func (m *MockToken) editState(edit func(*MockToken)) {
	state := m.loadState()
	edit(state)
	testnet.Must(0, os.WriteFile(m.path, testnet.Must(json.Marshal(state)), 0o600))
}

func (m *MockToken) Open(request *pkcs11.OpenRequest, token *pkcs11.TokenState) error {
	m.path = request.ModulePath
	remainingCount := mockAttemptCount - m.loadState().WrongPINCount
	*token = pkcs11.TokenState{Identity: m.path, NeedsLogin: true, HasOneRemainingAttempt: remainingCount == 1, IsPINLocked: remainingCount == 0}
	return nil
}

func (m *MockToken) Login(pin string, result *pkcs11.LoginResult) error {
	m.editState(func(state *MockToken) {
		state.LoginCount, state.WrongPINCount = state.LoginCount+1, state.WrongPINCount+1
		if result.IsPINRejected = pin != state.PIN; !result.IsPINRejected {
			state.WrongPINCount = 0
		}
	})
	return nil
}

func (m *MockToken) SelectKey(_ *pkcs11.KeyRequest, description *pkcs11.KeyDescription) error {
	state := m.loadState()
	*description = pkcs11.KeyDescription{Curve: state.Curve, PublicKey: types.NewKeyFromSeed([32]byte{state.KeySeed}).PublicKey()}
	return nil
}

func (m *MockToken) Sign(message []byte, signature *[]byte) error {
	state := m.loadState()
	switch {
	case len(message) > 100:
		return pkcs11.ErrMessageTooLong
	case state.IsHanging:
		time.Sleep(time.Hour)
	case state.IsFaulty:
		message = nil
	}
	*signature = new(types.NewKeyFromSeed([32]byte{state.KeySeed}).SignMessage(message))[:]
	return nil
}

// DeriveSecret uses a private key that does not match the public key of SelectKey.
func (m *MockToken) DeriveSecret(remoteKey []byte, secret *[]byte) (err error) {
	*secret, err = testnet.Must(ecdh.X25519().NewPrivateKey(make([]byte, 32))).ECDH(testnet.Must(ecdh.X25519().NewPublicKey(remoteKey)))
	return err
}

// newMockToken returns a URI without a PIN. The token's PIN is "right".
func newMockToken(t *testing.T) (token *MockToken, uri string) {
	directory := t.TempDir()
	testnet.Must(0, os.Symlink(testnet.Must(os.Executable()), filepath.Join(directory, pkcs11.HelperName)))
	t.Setenv("PATH", directory)
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	token = &MockToken{path: filepath.Join(directory, "state"), PIN: "right", Curve: pkcs11.CurveEd25519}
	testnet.Must(0, os.WriteFile(token.path, testnet.Must(json.Marshal(token)), 0o600))
	return token, "pkcs11:?module-path=" + token.path
}

func (m *MockToken) requireLoginCount(t *testing.T, expected int) {
	if t.Helper(); m.loadState().LoginCount != expected {
		t.Fatalf("the token has had %d logins, expected %d", m.loadState().LoginCount, expected)
	}
}

func TestWrongSignatureOfATokenIsWithheld(t *testing.T) {
	token, uri := newMockToken(t)
	key, signer := openSigner(t, uri+"&pin-value=right")
	token.editState(func(state *MockToken) { state.IsFaulty = true })
	requireError(t, checkSignature(signer, []byte("message")), "the token's signature is invalid")
	token.editState(func(state *MockToken) { state.IsFaulty, state.KeySeed = false, 1 })
	key.SkipReconnectInterval()
	requireError(t, checkSignature(signer, []byte("message")), "the token now has the key")
}

func TestDecryptionKeyThatDoesNotMatchItsPublicKeyIsRefused(t *testing.T) {
	token, uri := newMockToken(t)
	token.editState(func(state *MockToken) { state.Curve = pkcs11.CurveX25519 })
	key := testnet.Must(pkcs11.OpenKey(uri+"&pin-value=right", nil))
	defer key.Close()
	_, err := pkcs11.NewExchanger(key)
	requireError(t, err, "does not match its public key")
}

func TestRejectedPINIsSentOnlyOnce(t *testing.T) {
	token, uri := newMockToken(t)
	pinPath := filepath.Join(t.TempDir(), "pin")
	uri += "&pin-source=" + pinPath
	if _, err := pkcs11.OpenKey(uri, nil); !errors.Is(err, os.ErrNotExist) || errors.Is(err, pkcs11.ErrPIN) {
		t.Errorf("the error without the PIN's file is %v, expected ErrNotExist without ErrPIN", err)
	}
	testnet.Must(0, os.WriteFile(pinPath, []byte("right"), 0o600))
	key, signer := openSigner(t, uri)
	token.editState(func(state *MockToken) { state.PIN, state.IsFaulty = "changed", true })
	for range 2 * mockAttemptCount {
		key.SkipReconnectInterval()
		_, openErr := pkcs11.OpenKey(uri, nil)
		if err := checkSignature(signer, []byte("message")); !errors.Is(err, pkcs11.ErrPIN) || !errors.Is(openErr, pkcs11.ErrPIN) {
			t.Fatalf("the errors are %v and %v, expected ErrPIN", err, openErr)
		}
	}
	token.requireLoginCount(t, 2)
	token.editState(func(state *MockToken) { state.IsFaulty = false })
	testnet.Must(0, os.WriteFile(pinPath, []byte("changed"), 0o600))
	key.SkipReconnectInterval()
	requireError(t, checkSignature(signer, []byte("message")), "")
}

func TestOnlyATypedPINUsesTheLastAttempt(t *testing.T) {
	token, uri := newMockToken(t)
	token.editState(func(state *MockToken) { state.WrongPINCount = mockAttemptCount - 1 })
	_, err := pkcs11.OpenKey(uri+"&pin-value=wrong", nil)
	requireError(t, err, "would lock")
	token.requireLoginCount(t, 0)
	testnet.Must(pkcs11.OpenKey(uri, func(string) (string, error) { return "right", nil })).Close()
	// A further key of the token needs no second prompt.
	openSigner(t, uri)
	token.editState(func(state *MockToken) { state.WrongPINCount = mockAttemptCount })
	_, err = pkcs11.OpenKey(uri+"&pin-value=right", nil)
	requireError(t, err, "is locked")
	token.requireLoginCount(t, 2)
}

func TestHangingTokenTimesOut(t *testing.T) {
	token, uri := newMockToken(t)
	key, signer := openSigner(t, uri+"&pin-value=right")
	token.editState(func(state *MockToken) { state.IsHanging = true })
	key.SetCallTimeout(200 * time.Millisecond)
	requireError(t, checkSignature(signer, []byte("message")), "has not answered")
	token.editState(func(state *MockToken) { state.IsHanging = false })
	key.SetCallTimeout(time.Minute)
	key.SkipReconnectInterval()
	requireError(t, checkSignature(signer, []byte("message")), "")
}

func TestTooLongMessageLeavesTheHelperRunning(t *testing.T) {
	token, uri := newMockToken(t)
	_, signer := openSigner(t, uri+"&pin-value=right")
	if err := checkSignature(signer, []byte(strings.Repeat("a", 101))); !errors.Is(err, pkcs11.ErrMessageTooLong) {
		t.Errorf("error is %v, expected ErrMessageTooLong", err)
	}
	requireError(t, checkSignature(signer, []byte("message")), "")
	token.requireLoginCount(t, 1)
}

func TestMissingHelperIsExplained(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := pkcs11.OpenKey("pkcs11:?module-name=softhsm2", nil)
	requireError(t, err, "install the program marrow-pkcs11")
}
