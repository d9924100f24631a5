// Package pkcs11 uses Ed25519 and X25519 keys in a token, which an RFC 7512 URI names. A helper process loads the
// token's module, so the main program stays a static binary, and survives a crash or a hang of the module.
package pkcs11

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// ModuleVariable names the environment variable with the module's path, for a URI that names no module.
const ModuleVariable = "MARROW_PKCS11_MODULE"

const (
	// defaultCallTimeout allows for a token that waits for a touch.
	defaultCallTimeout = 30 * time.Second
	// reconnectInterval is the least time between two restarts of a key's helper. Calls fail at once meanwhile.
	reconnectInterval = time.Second
)

// Key is a private key in a token. It is safe for concurrent use. After a failure it starts a new helper, which
// initializes the module again, because many modules do not notice a token's return in any other way.
type Key struct {
	uri         *uri
	description KeyDescription
	callTimeout time.Duration

	mutex sync.Mutex
	// helper is nil after failure.
	helper            *helper
	failure           error
	nextReconnectTime time.Time
	isClosed          bool
}

// UnavailableError is a failure to reach a key or to use it, which may be temporary unless it matches ErrPIN.
type UnavailableError struct{ error }

func (e UnavailableError) Unwrap() error { return e.error }

// OpenKey logs in to the token, and finds the only private key that matches the URI. promptPIN may be nil.
func OpenKey(uriText string, promptPIN PINPrompt) (*Key, error) {
	return newKey(uriText, "", promptPIN)
}

// GenerateKey makes the token create a key that it never exports. It fails if a key matches the URI.
func GenerateKey(uriText string, curve Curve, promptPIN PINPrompt) (*Key, error) {
	return newKey(uriText, curve, promptPIN)
}

func newKey(uriText string, newCurve Curve, promptPIN PINPrompt) (*Key, error) {
	parsed, err := parseURI(uriText)
	if err != nil {
		return nil, fmt.Errorf("invalid PKCS#11 URI: %w", err)
	}
	k := &Key{uri: parsed, callTimeout: defaultCallTimeout}
	if k.helper, k.description, err = k.connectToken(newCurve, promptPIN); err != nil {
		return nil, UnavailableError{fmt.Errorf("%v: %w", k, err)}
	}
	return k, nil
}

// String returns the URI without its query, and so without a PIN.
func (k *Key) String() string { return k.uri.text }

// Curve returns the key's curve.
func (k *Key) Curve() Curve { return k.description.Curve }

// Close ends the helper. It also ends with the main program.
func (k *Key) Close() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.helper != nil {
		k.helper.stopProcess()
	}
	k.helper, k.failure, k.isClosed = nil, errors.New("the key is closed"), true
}

func (k *Key) buildOpenRequest() (*OpenRequest, error) {
	request := &OpenRequest{ModulePath: k.uri.query["module-path"], ModuleName: k.uri.query["module-name"], TokenAttributes: maps.Clone(k.uri.path)}
	maps.DeleteFunc(request.TokenAttributes, func(name, _ string) bool { return slices.Contains(objectAttributes, name) })
	if request.ModulePath == "" && request.ModuleName == "" {
		if request.ModulePath = os.Getenv(ModuleVariable); request.ModulePath == "" {
			return nil, fmt.Errorf("the URI names no module: add ?module-path=FILE, or set %s", ModuleVariable)
		}
	}
	if request.ModulePath != "" && !filepath.IsAbs(request.ModulePath) {
		return nil, fmt.Errorf("module path %q is not absolute", request.ModulePath)
	}
	return request, nil
}

func (k *Key) connectToken(newCurve Curve, promptPIN PINPrompt) (_ *helper, description KeyDescription, err error) {
	request, err := k.buildOpenRequest()
	if err != nil {
		return nil, description, err
	}
	h, err := startHelper()
	if err != nil {
		return nil, description, err
	}
	var token TokenState
	if err = h.callMethod("Open", request, &token, k.callTimeout); err == nil && token.NeedsLogin {
		err = logIn(h, k.uri, &token, promptPIN)
	}
	if err == nil {
		err = h.callMethod("SelectKey", &KeyRequest{ObjectAttributes: k.uri.path, NewCurve: newCurve}, &description, k.callTimeout)
	}
	if err != nil {
		h.stopProcess()
		return nil, description, err
	}
	return h, description, nil
}

func (k *Key) getHelper() (*helper, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.helper != nil || k.isClosed || time.Now().Before(k.nextReconnectTime) {
		return k.helper, k.failure
	}
	var description KeyDescription
	if k.helper, description, k.failure = k.connectToken("", nil); k.failure == nil && description != k.description {
		k.helper.stopProcess()
		k.helper, k.failure = nil, fmt.Errorf("the token now has the key %x, expected %x", description.PublicKey, k.description.PublicKey)
	}
	k.nextReconnectTime = time.Now().Add(reconnectInterval)
	return k.helper, k.failure
}

func (k *Key) discardHelper(h *helper, failure error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.helper == h {
		h.stopProcess()
		k.helper, k.failure = nil, failure
	}
}

// useKey calls method, and accepts a result that passes checkResult. It tries a second helper,
// because the sessions of a token that has returned are invalid.
func (k *Key) useKey(method string, input []byte, checkResult func([]byte) error) (_ []byte, err error) {
	for range 2 {
		var h *helper
		if h, err = k.getHelper(); err != nil {
			break
		}
		var result []byte
		if err = h.callMethod(method, input, &result, k.callTimeout); err == nil {
			if err = checkResult(result); err == nil {
				return result, nil
			}
		}
		if errors.Is(err, ErrMessageTooLong) {
			return nil, fmt.Errorf("%v: %w", k, err)
		}
		k.discardHelper(h, err)
	}
	return nil, UnavailableError{fmt.Errorf("%v: %w", k, err)}
}
