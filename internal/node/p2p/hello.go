package p2p

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/types"
)

// A hello is: magic, the lowest and the highest supported protocol version (uint16 each), genesis hash,
// key, instance (uint64), refusal flag. The magic and the versions keep their offsets in every release.
const (
	helloMagic       = "MRRW"
	helloPrefixBytes = len(helloMagic) + 4
	helloBodyBytes   = 32 + 32 + 8 + 1
)

// errProtocol marks the errors that are caused by a peer's input, not by the network.
var errProtocol = errors.New("peer protocol error")

// identity names one process.
type identity struct {
	Key      ed25519.PublicKey
	Instance uint64
}

// isCoordinatorOf reports whether i, and not other, selects the connection between the two.
func (i identity) isCoordinatorOf(other identity) bool {
	return cmp.Or(bytes.Compare(i.Key[:], other.Key[:]), cmp.Compare(i.Instance, other.Instance)) < 0
}

// hello precedes TLS in each direction, so that a redundant or misconfigured dial costs no
// public-key operation. The TLS handshake authenticates both hellos afterwards.
type hello struct {
	lowestVersion, highestVersion uint16
	genesisHash                   types.Hash
	sender                        identity
	// refused is set by an acceptor whose directory does not list the dialer's key.
	refused bool
}

func (h hello) encode() []byte {
	encoded := binary.BigEndian.AppendUint16([]byte(helloMagic), h.lowestVersion)
	encoded = binary.BigEndian.AppendUint16(encoded, h.highestVersion)
	encoded = append(append(encoded, h.genesisHash[:]...), h.sender.Key[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, h.sender.Instance)
	if h.refused {
		return append(encoded, 1)
	}
	return append(encoded, 0)
}

// checkVersionRange requires a version that both releases support. The chain selects the one in use.
func checkVersionRange(lowest, highest uint16) error {
	localLowest, localHighest := uint16(types.MinPeerProtocolVersion), uint16(types.MaxProtocolVersion())
	if max(lowest, localLowest) > min(highest, localHighest) {
		return fmt.Errorf("%w: the peer supports protocol versions %d to %d, and this release connects to %d to %d: upgrade the older one",
			errProtocol, lowest, highest, localLowest, localHighest)
	}
	return nil
}

// readHello reads a hello and checks its protocol versions and genesisHash.
func readHello(reader io.Reader, genesisHash types.Hash) (hello, error) {
	// One read normally returns the whole hello. On an overloaded host, the deadline can expire between two.
	var encoded [helloPrefixBytes + helloBodyBytes]byte
	byteCount, err := io.ReadAtLeast(reader, encoded[:], helloPrefixBytes)
	if err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if magic := encoded[:len(helloMagic)]; string(magic) != helloMagic {
		return hello{}, fmt.Errorf("%w: hello starts with %q, expected %q", errProtocol, magic, helloMagic)
	}
	versions := encoded[len(helloMagic):]
	lowest, highest := binary.BigEndian.Uint16(versions), binary.BigEndian.Uint16(versions[2:])
	if err := checkVersionRange(lowest, highest); err != nil {
		return hello{}, err
	}
	if _, err := io.ReadFull(reader, encoded[byteCount:]); err != nil {
		return hello{}, fmt.Errorf("read hello after %d bytes: %w", byteCount, err)
	}
	body := encoded[helloPrefixBytes:]
	if actual := types.Hash(body[:32]); actual != genesisHash {
		return hello{}, fmt.Errorf("%w: genesis hash is %x, expected %x", errProtocol, actual[:], genesisHash[:])
	}
	refusalFlag := body[helloBodyBytes-1]
	if refusalFlag > 1 {
		return hello{}, fmt.Errorf("%w: refusal flag is %d, expected 0 or 1", errProtocol, refusalFlag)
	}
	sender := identity{ed25519.PublicKey(body[32:64]), binary.BigEndian.Uint64(body[64:])}
	return hello{lowest, highest, genesisHash, sender, refusalFlag == 1}, nil
}
