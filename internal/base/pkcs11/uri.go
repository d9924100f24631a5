package pkcs11

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	scheme = "pkcs11:"
	// maxURIBytes exceeds what the attributes of any token need.
	maxURIBytes = 8 << 10
)

var (
	// objectAttributes select a key. The other pathAttributes select a token.
	objectAttributes = []string{"object", "id", "type"}
	pathAttributes   = append([]string{
		"token", "manufacturer", "serial", "model", "slot-id", "slot-description", "slot-manufacturer",
		"library-manufacturer", "library-description", "library-version",
	}, objectAttributes...)
	queryAttributes = []string{"pin-source", "pin-value", "module-name", "module-path"}

	// The first alternative covers a quoted argument, whose PIN may have spaces.
	pinValuePattern = regexp.MustCompile(`(?i)pin-value=(?:(?:\\.|[^"\\\n])*(")|\S*)`)
)

// uri has the decoded attributes of an RFC 7512 URI.
type uri struct {
	path, query map[string]string
	// text omits the query, which can have a PIN.
	text string
}

// IsURI reports whether reference names a key in a token, and not a file.
func IsURI(reference string) bool {
	return len(reference) >= len(scheme) && strings.EqualFold(reference[:len(scheme)], scheme)
}

// RedactPINs removes the value of each pin-value from a message that may repeat a command's arguments.
func RedactPINs(message string) string {
	return pinValuePattern.ReplaceAllString(message, "pin-value=REDACTED$1")
}

// parseURI puts no part of text into an error, because a mistyped URI can have its PIN anywhere.
func parseURI(text string) (*uri, error) {
	if !IsURI(text) || len(text) > maxURIBytes {
		return nil, fmt.Errorf("expected %q and at most %d bytes", scheme, maxURIBytes)
	}
	path, query, _ := strings.Cut(text[len(scheme):], "?")
	if strings.Contains(strings.ToLower(path), "pin-value") {
		return nil, errors.New("pin-value must follow the '?'")
	}
	parsed := &uri{text: scheme + path}
	var err error
	if parsed.path, err = parseAttributes(path, ";", "path", pathAttributes); err != nil {
		return nil, err
	}
	if parsed.query, err = parseAttributes(query, "&", "query", queryAttributes); err != nil {
		return nil, err
	}
	return parsed, parsed.normalizeAttributes()
}

// parseAttributes refuses unknown names: to ignore one could select another key or module than the user expects.
func parseAttributes(text, separator, component string, names []string) (map[string]string, error) {
	attributes := map[string]string{}
	if text == "" {
		return attributes, nil
	}
	for index, attribute := range strings.Split(text, separator) {
		name, encoded, hasValue := strings.Cut(attribute, "=")
		if name = strings.ToLower(name); !hasValue || !slices.Contains(names, name) {
			return nil, fmt.Errorf("%s attribute %d is not NAME=VALUE with one of the names %s", component, index+1, strings.Join(names, ", "))
		}
		if _, isRepeated := attributes[name]; isRepeated {
			return nil, fmt.Errorf("attribute %s is repeated", name)
		}
		// A wrong separator would make a PIN a part of a file name, or a file name a part of a PIN.
		if component == "query" && strings.ContainsAny(encoded, ";?") {
			return nil, fmt.Errorf("attribute %s has ';' or '?': separate query attributes with '&', and write %%3B or %%3F in a value", name)
		}
		value, err := url.PathUnescape(encoded)
		if err != nil {
			return nil, fmt.Errorf("attribute %s has a '%%' without two hexadecimal digits", name)
		}
		attributes[name] = value
	}
	return attributes, nil
}

func (u *uri) normalizeAttributes() error {
	if objectType, isSet := u.path["type"]; isSet && !strings.EqualFold(objectType, "private") && !strings.EqualFold(objectType, "public") {
		return errors.New("attribute type must be private or public")
	}
	if text, isSet := u.path["slot-id"]; isSet {
		slotID, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return errors.New("attribute slot-id must be a decimal number")
		}
		u.path["slot-id"] = fmt.Sprint(slotID)
	}
	if text, isSet := u.path["library-version"]; isSet {
		majorText, minorText, hasMinor := strings.Cut(text, ".")
		major, majorErr := strconv.ParseUint(majorText, 10, 8)
		minor, minorErr := strconv.ParseUint(minorText, 10, 8)
		if majorErr != nil || (hasMinor && minorErr != nil) {
			return errors.New("attribute library-version must be MAJOR or MAJOR.MINOR")
		}
		u.path["library-version"] = fmt.Sprintf("%d.%d", major, minor)
	}
	_, hasPINSource := u.query["pin-source"]
	if _, hasPINValue := u.query["pin-value"]; hasPINSource && hasPINValue {
		return errors.New("attributes pin-source and pin-value exclude each other")
	}
	return nil
}
