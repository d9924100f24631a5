package pkcs11

import "errors"

// The main program calls the helper with net/rpc, over the helper's standard input and output.
const (
	// HelperName is the program that loads a module.
	HelperName = "marrow-pkcs11"
	// ServiceName changes with any incompatible change of the methods or the types in this file.
	ServiceName = "Token1"
)

// ErrMessageTooLong is the only error of Sign that does not restart the helper.
var ErrMessageTooLong = errors.New("the transaction is longer than the token can sign: put fewer payments into one")

// Curve tells a signing key from a decryption key.
type Curve string

// The supported curves.
const (
	CurveEd25519 Curve = "Ed25519"
	CurveX25519  Curve = "X25519"
)

// OpenRequest is the argument of Open, which is the first call.
type OpenRequest struct {
	// ModuleName counts only if ModulePath is empty.
	ModulePath, ModuleName string
	// TokenAttributes are the URI's attributes that the token, its slot and its library must match.
	TokenAttributes map[string]string
}

// TokenState is the result of Open.
type TokenState struct {
	// Identity is the same for every URI of one token.
	Identity, Label                     string
	NeedsLogin, HasPINPad               bool
	IsPINLocked, HasOneRemainingAttempt bool
}

// LoginResult is the result of Login, whose argument is the PIN, or "" for the token's own PIN pad.
type LoginResult struct{ IsPINRejected bool }

// KeyRequest is the argument of SelectKey, which precedes Sign and DeriveSecret.
type KeyRequest struct {
	// ObjectAttributes may have "object" and "id".
	ObjectAttributes map[string]string
	// NewCurve, unless empty, makes the token generate the key.
	NewCurve Curve
}

// KeyDescription is the result of SelectKey.
type KeyDescription struct {
	Curve     Curve
	PublicKey [32]byte
}
