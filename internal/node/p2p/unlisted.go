package p2p

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// If a dial reaches a node of the same network, and the two directories disagree about either transport
// key, the dialer opens an unlisted session in place of a connection. Its ALPN protocol tells it apart.
// The acceptor sends requests, one at a time, and the dialer answers. So a node sends its data only to
// an address of its directory. Each message is a kind, a uint32 size and the payload.
const (
	unlistedProtocolPrefix = "marrow-unlisted/"
	// unlistedSessionTimeout and maxUnlistedRequests bound one session.
	unlistedSessionTimeout = 10 * time.Second
	maxUnlistedRequests    = 32
	// A host has one inbound session at a time, which counts for at least minUnlistedSessionTime.
	maxUnlistedSessions    = 8
	minUnlistedSessionTime = 500 * time.Millisecond
	// unlistedDialInterval separates the sessions with one instance at one address.
	unlistedDialInterval    = 2 * time.Second
	maxUnlistedMessageBytes = 8 << 20
	// maxUnlistedWait is the time after a start in which sessions are queued.
	maxUnlistedWait = unlistedSessionTimeout
	// sessionQueuePollInterval is how often a queued session tries to start.
	sessionQueuePollInterval = 50 * time.Millisecond
)

// UnlistedHandler runs unlisted sessions. Neither side is authorized, so it must verify all that it
// receives. Its methods block, and may be called concurrently. ctx ends with the session.
type UnlistedHandler interface {
	// QueryUnlisted is the acceptor's side. It must not make concurrent calls of call.
	QueryUnlisted(ctx context.Context, call func(kind wire.Kind, request []byte) ([]byte, error))
	// AnswerUnlisted is the dialer's side. An error ends the session.
	AnswerUnlisted(ctx context.Context, kind wire.Kind, request []byte) ([]byte, error)
}

// unlistedHosts are the hosts with an inbound session.
type unlistedHosts struct {
	mutex sync.Mutex
	hosts map[string]bool
}

func (u *unlistedHosts) addHost(host string) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.hosts[host] || len(u.hosts) >= maxUnlistedSessions {
		return false
	}
	if u.hosts == nil {
		u.hosts = map[string]bool{}
	}
	u.hosts[host] = true
	return true
}

func (u *unlistedHosts) removeHost(host string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.hosts, host)
}

func isUnlistedSession(stream *tls.Conn) bool {
	return strings.HasPrefix(stream.ConnectionState().NegotiatedProtocol, unlistedProtocolPrefix)
}

// listUnlistedProtocols returns nothing if the mesh has no handler for unlisted sessions.
func (m *Mesh) listUnlistedProtocols(dialerHello, acceptorHello hello) []string {
	if m.config.UnlistedHandler == nil {
		return nil
	}
	return []string{unlistedProtocolPrefix + hashHellos(dialerHello, acceptorHello)}
}

// beginUnlistedSession returns a context that ends at the deadline which it sets on socket.
func (m *Mesh) beginUnlistedSession(socket *socket) (context.Context, context.CancelFunc, error) {
	deadline := time.Now().Add(unlistedSessionTimeout)
	ctx, cancel := context.WithDeadline(m.ctx, deadline)
	return ctx, cancel, socket.SetDeadline(deadline)
}

// admitSession reports whether it has added the host of pending to unlistedHosts. A restored node may learn of later
// blocks from any dialer, so within maxUnlistedWait of the start an unlisted dialer above the limits is queued, not refused.
func (m *Mesh) admitSession(pending *inboundHandshake) bool {
	for {
		_, isListed := m.findPeer(pending.claim)
		canQueue := !isListed && m.ctx.Err() == nil && time.Since(*m.acceptingSince.Load()) < maxUnlistedWait
		if isAdmitted, isQueued := m.tryAdmitSession(pending, canQueue); !isQueued {
			return isAdmitted
		}
		time.Sleep(sessionQueuePollInterval)
	}
}

// tryAdmitSession admits the sessions of one host in FIFO order. It refuses an evicted handshake.
func (m *Mesh) tryAdmitSession(pending *inboundHandshake, canQueue bool) (isAdmitted, isQueued bool) {
	m.inbound.mutex.Lock()
	defer m.inbound.mutex.Unlock()
	index := slices.Index(m.inbound.pending, pending)
	if index < 0 {
		return false, false
	}
	hasPredecessor := slices.ContainsFunc(m.inbound.pending[:index], func(other *inboundHandshake) bool {
		return other.isQueued && other.host == pending.host
	})
	isAdmitted = !hasPredecessor && m.unlistedHosts.addHost(pending.host)
	pending.isQueued = !isAdmitted && canQueue
	return isAdmitted, pending.isQueued
}

// queryUnlisted runs the acceptor's side, unless a limit refuses the session.
func (m *Mesh) queryUnlisted(pending *inboundHandshake, stream *tls.Conn) {
	if !m.admitSession(pending) {
		return
	}
	releaseAt := time.Now().Add(minUnlistedSessionTime)
	defer func() { time.AfterFunc(time.Until(releaseAt), func() { m.unlistedHosts.removeHost(pending.host) }) }()
	ctx, cancel, err := m.beginUnlistedSession(pending.socket)
	defer cancel()
	if err != nil {
		return
	}
	m.config.UnlistedHandler.QueryUnlisted(ctx, func(kind wire.Kind, request []byte) ([]byte, error) {
		if err := writeUnlistedMessage(stream, kind, request); err != nil {
			return nil, err
		}
		_, response, err := readUnlistedMessage(stream)
		return response, err
	})
}

// offerUnlisted runs the dialer's side, unless the instance at target has had a recent session. An earlier release fails the TLS handshake.
func (m *Mesh) offerUnlisted(target *dialTarget, socket *socket, remote hello) {
	protocols := m.listUnlistedProtocols(m.newHello(), remote)
	isRecent := remote.sender == target.lastUnlisted && time.Now().Before(target.nextUnlistedAt)
	if len(protocols) == 0 || remote.sender == m.identity || isRecent {
		return
	}
	target.lastUnlisted = remote.sender
	stream := tls.Client(socket, m.newTLSConfigWithProtocols(protocols, remote.sender.Key))
	err := m.answerUnlisted(socket, stream)
	if target.nextUnlistedAt = time.Now().Add(unlistedDialInterval); !errors.Is(err, io.EOF) {
		m.config.Logger.Debug("unlisted session failed", "address", target.address, "error", err)
	}
}

func (m *Mesh) answerUnlisted(socket *socket, stream *tls.Conn) error {
	ctx, cancel, err := m.beginUnlistedSession(socket)
	defer cancel()
	if err != nil {
		return err
	}
	for range maxUnlistedRequests {
		kind, payload, err := readUnlistedMessage(stream)
		if err == nil {
			payload, err = m.config.UnlistedHandler.AnswerUnlisted(ctx, kind, payload)
		}
		if err == nil {
			err = writeUnlistedMessage(stream, kind, payload)
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: unlisted session has reached its limit of %d requests", errProtocol, maxUnlistedRequests)
}

func writeUnlistedMessage(writer io.Writer, kind wire.Kind, payload []byte) error {
	_, err := writer.Write(append(binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(payload))), payload...))
	return err
}

// readUnlistedMessage allocates memory only as the payload arrives.
func readUnlistedMessage(reader io.Reader) (wire.Kind, []byte, error) {
	var header struct {
		Kind      wire.Kind
		SizeBytes uint32
	}
	if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
		return 0, nil, err
	}
	if header.SizeBytes > maxUnlistedMessageBytes {
		return 0, nil, fmt.Errorf("%w: unlisted message has %d bytes, limit %d", errProtocol, header.SizeBytes, maxUnlistedMessageBytes)
	}
	payload, err := io.ReadAll(io.LimitReader(reader, int64(header.SizeBytes)))
	if err == nil && len(payload) < int(header.SizeBytes) {
		err = io.ErrUnexpectedEOF
	}
	return header.Kind, payload, err
}
