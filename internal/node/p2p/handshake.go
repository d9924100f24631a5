package p2p

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/types"
)

// A handshake has three phases: plaintext hellos, TLS, and confirmation. A confirmation is a
// uint64 sequence number. The dialer confirms only if it has no connection to the acceptor. The
// pair's coordinator assigns the sequence number, in a reply if it is the acceptor, and the other
// side keeps the connection with the highest one. So both sides select the same connection.

// errRedundant ends a handshake with the local instance, or with one that has another connection.
var errRedundant = errors.New("redundant connection")

// session is an authenticated connection that is not yet confirmed.
type session struct {
	socket    *socket
	stream    *tls.Conn
	remote    identity
	startedAt time.Time
	// syncSourceID, unless zero, is the ID of remote if its key is not listed.
	syncSourceID types.NodeID
}

func (m *Mesh) newHello() hello {
	return hello{
		lowestVersion: uint16(types.MinPeerProtocolVersion), highestVersion: uint16(types.MaxProtocolVersion()),
		genesisHash: m.config.GenesisHash, sender: m.identity,
	}
}

// exchangeHellos runs the dialer's first phase and returns the acceptor's hello.
func (m *Mesh) exchangeHellos(socket *socket) (hello, error) {
	if err := socket.SetDeadline(time.Now().Add(m.limits.helloTimeout)); err != nil {
		return hello{}, err
	}
	if _, err := socket.Write(m.newHello().encode()); err != nil {
		return hello{}, err
	}
	return readHello(socket, m.config.GenesisHash)
}

// authenticateOutbound runs the dialer's second and third phases.
func (m *Mesh) authenticateOutbound(socket *socket, remote hello, syncSourceID types.NodeID) error {
	s := session{socket, tls.Client(socket, m.newTLSConfig(m.newHello(), remote, remote.sender.Key)), remote.sender, time.Now(), syncSourceID}
	if err := socket.SetDeadline(s.startedAt.Add(m.limits.handshakeTimeout)); err != nil {
		return err
	}
	if err := s.stream.Handshake(); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	if m.isConnected(s.remote) {
		return errRedundant
	}
	if m.identity.isCoordinatorOf(s.remote) {
		return m.openConnection(s, 0)
	}
	var sequence uint64
	if err := binary.Write(s.stream, binary.BigEndian, sequence); err != nil {
		return fmt.Errorf("write confirmation: %w", err)
	}
	return m.awaitConfirmation(s)
}

// authenticateInbound runs all phases for the acceptor.
func (m *Mesh) authenticateInbound(pending *inboundHandshake) error {
	socket := pending.socket
	if err := socket.SetDeadline(pending.acceptedAt.Add(m.limits.handshakeTimeout)); err != nil {
		return err
	}
	remote, err := readHello(socket, m.config.GenesisHash)
	isSameNetwork := err == nil
	if _, listed := m.findPeer(remote.sender); isSameNetwork && !listed {
		err = fmt.Errorf("%w: %s", errNotListed, remote.sender.Key)
	}
	m.inbound.setClaim(pending, remote.sender)
	m.answerRedial(remote.sender)
	// A refused dialer gets a hello too, from which it derives its own error message.
	local := m.newHello()
	local.refused = err != nil
	_, writeErr := socket.Write(local.encode())
	protocols := m.listUnlistedProtocols(remote, local)
	if !local.refused {
		protocols = append(m.listProtocols(remote, local), protocols...)
	}
	if !isSameNetwork || writeErr != nil || len(protocols) == 0 {
		return cmp.Or(err, writeErr)
	}
	stream := tls.Server(socket, m.newTLSConfigWithProtocols(protocols, remote.sender.Key))
	if handshakeErr := stream.Handshake(); handshakeErr != nil {
		return cmp.Or(err, fmt.Errorf("TLS handshake: %w", handshakeErr))
	}
	if isUnlistedSession(stream) {
		m.queryUnlisted(pending, stream)
		return cmp.Or(err, errRedundant)
	}
	return m.awaitConfirmation(session{socket, stream, remote.sender, pending.acceptedAt, 0})
}

func (m *Mesh) awaitConfirmation(s session) error {
	var sequence uint64
	if err := binary.Read(s.stream, binary.BigEndian, &sequence); err != nil {
		return fmt.Errorf("read confirmation: %w", err)
	}
	return m.openConnection(s, sequence)
}

// openConnection registers s and starts its reader. The coordinator ignores receivedSequence.
func (m *Mesh) openConnection(s session, receivedSequence uint64) error {
	if err := s.socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	c, previous, err := m.registerConnection(s, receivedSequence)
	if err != nil {
		return err
	}
	s.socket.isBuffered = true
	if m.identity.isCoordinatorOf(s.remote) {
		err = binary.Write(s.stream, binary.BigEndian, c.sequence)
	}
	c.finishDirectWrite(err)
	// A new goroutine does not retain the stack that the handshake has grown.
	m.goroutines.Go(func() { c.serve(previous) })
	return nil
}
