package cryptoki

import (
	"errors"
	"fmt"
	"strings"
)

const (
	// infoBytes exceeds CK_INFO, CK_SLOT_INFO and CK_TOKEN_INFO.
	infoBytes = 512
	// tokenFlagsOffset follows the four texts of CK_TOKEN_INFO.
	tokenFlagsOffset = 96
	// maxSlotCount bounds the memory for a module's answer.
	maxSlotCount = 1 << 16
)

// token is an initialized token, with its attributes under their names in a URI.
type token struct {
	slot       ulong
	flags      ulong
	attributes map[string]string
}

func decodeText(padded []byte) string { return strings.TrimRight(string(padded), " \x00") }

func (m *module) describeToken(slot ulong) (token, error) {
	library, slotInfo, info := make([]byte, infoBytes), make([]byte, infoBytes), make([]byte, infoBytes)
	err := errors.Join(m.callFunction(functionGetInfo, library), m.callFunction(functionGetSlotInfo, slot, slotInfo),
		m.callFunction(functionGetTokenInfo, slot, info))
	description := library[libraryDescriptionOffset:]
	return token{slot: slot, flags: decodeUlong(info[tokenFlagsOffset:]), attributes: map[string]string{
		"token": decodeText(info[:32]), "manufacturer": decodeText(info[32:64]), "model": decodeText(info[64:80]), "serial": decodeText(info[80:96]),
		"slot-id": fmt.Sprint(slot), "slot-description": decodeText(slotInfo[:64]), "slot-manufacturer": decodeText(slotInfo[64:96]),
		"library-manufacturer": decodeText(library[2:34]), "library-description": decodeText(description[:32]),
		"library-version": fmt.Sprintf("%d.%d", description[32], description[33]),
	}}, err
}

func (t *token) matchesAttributes(expected map[string]string) bool {
	for name, value := range expected {
		if actual, isKnown := t.attributes[name]; !isKnown || actual != value {
			return false
		}
	}
	return true
}

// findToken fails if several tokens match, because to try a PIN on each would count against the others.
func (m *module) findToken(attributes map[string]string) (token, error) {
	const onlyWithToken = 1
	count := encodeUlong(0)
	if err := m.callFunction(functionGetSlotList, onlyWithToken, nullPointer, count); err != nil {
		return token{}, err
	}
	capacity := min(decodeUlong(count), maxSlotCount) + 1
	slots, count := make([]byte, int(capacity)*ulongBytes), encodeUlong(capacity)
	if err := m.callFunction(functionGetSlotList, onlyWithToken, slots, count); err != nil {
		return token{}, err
	}
	var matches []token
	var labels []string
	for _, slot := range decodeUlongs(slots, count) {
		// An unreadable card in another reader is no reason to fail.
		if candidate, err := m.describeToken(slot); err == nil && candidate.flags&ckfTokenInitialized != 0 {
			if labels = append(labels, candidate.attributes["token"]); candidate.matchesAttributes(attributes) {
				matches = append(matches, candidate)
			}
		}
	}
	if len(matches) != 1 {
		return token{}, fmt.Errorf("%d tokens match, expected 1: the module has the tokens %q", len(matches), labels)
	}
	return matches[0], nil
}
