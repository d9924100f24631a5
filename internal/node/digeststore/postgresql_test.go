package digeststore

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/digeststore/postgrestest"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func connectStore(t testing.TB, url string, scope byte) *Store {
	store := NewPostgreSQL(url, func() (string, error) { return postgrestest.Password, nil }, types.Hash{scope})
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestSwapSurvivesACrashOfAServerWithAsynchronousCommits(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	server.Crash()
	server.Start("synchronous_commit=off", "wal_writer_delay=10s")
	store := connectStore(t, server.URL, 0)
	requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
	requireSwap(t, store, firstID, types.Hash{1}, types.Hash{2}, nil)
	server.Crash()
	server.Start()
	// The store has not noticed that its connection is closed.
	requireSwap(t, store, firstID, types.Hash{2}, types.Hash{3}, nil)
}

// querySetting returns the value in the session of store.
func querySetting(store *Store, name string) string {
	const query = "SELECT current_setting($2) WHERE $1::bytea IS NOT NULL"
	return string(testnet.Must(store.backend.(*postgreSQLStore).executeStatement(context.Background(), query, []byte(name))).Rows[0][0])
}

func TestSessionWaitsForTheSynchronousReplica(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	for setting, expected := range map[string]string{"local": "on", "remote_write": "on", "on": "on", "remote_apply": "remote_apply"} {
		testnet.Must(0, server.Execute("ALTER ROLE CURRENT_USER SET synchronous_commit = '"+setting+"'"))
		if actual := querySetting(connectStore(t, server.URL, 0), "synchronous_commit"); actual != expected {
			t.Errorf("with the default %s, synchronous_commit is %s, expected %s", setting, actual, expected)
		}
	}
}

// A reload changes only what the session has not set, and a session pooler refuses startup parameters.
func TestSessionSetsItsOwnSettings(t *testing.T) {
	t.Parallel()
	store := connectStore(t, postgrestest.StartServer(t).URL, 0)
	const query = "SELECT name FROM pg_settings WHERE source = 'session' AND $1::bytea IS NOT NULL ORDER BY name"
	rows := testnet.Must(store.backend.(*postgreSQLStore).executeStatement(t.Context(), query)).Rows
	if names := fmt.Sprintf("%s", rows); !strings.Contains(names, "default_transaction_isolation") || !strings.Contains(names, "synchronous_commit") {
		t.Errorf("the session has set %s, expected default_transaction_isolation and synchronous_commit", names)
	}
}

func TestCheckWriteFailsOnAServerThatOnlyReads(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	store := connectStore(t, server.URL, 0)
	store.timeout = time.Minute
	testnet.Must(0, store.CheckWrite())
	testnet.Must(0, server.Execute("ALTER TABLE marrow_digests ADD CONSTRAINT no_writes CHECK (false) NOT VALID"))
	requireDigest(t, store, firstID, noDigest)
	requireError(t, store.CheckWrite(), "no_writes")
}

func TestSilentFirstHostIsSkippedAfterATimeout(t *testing.T) {
	t.Parallel()
	server, silent := postgrestest.StartServer(t), testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	store := connectStore(t, strings.Replace(server.URL, server.Address, silent.Addr().String()+","+server.Address, 1), 0)
	store.timeout = 300 * time.Millisecond
	requireError(t, store.CheckWrite(), "has not answered")
	store.timeout = time.Minute
	testnet.Must(0, store.CheckWrite())
}

func TestServerThatIsDownDelaysOnlyOneCall(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	store := connectStore(t, server.URL, 0)
	requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
	server.Crash()
	requireError(t, store.SwapDigest(firstID, types.Hash{1}, types.Hash{2}), "")
	// Retries would outlast this timeout.
	store.timeout = retryDuration - time.Second
	_, err := store.LoadHalt()
	requireError(t, err, "connection refused")
	server.Start()
	store.timeout = Timeout
	requireDigest(t, store, firstID, types.Hash{1})
}

func TestRolledBackServerRefusesTheNextSwap(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	store := connectStore(t, server.URL, 0)
	requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
	testnet.Must(0, server.Execute("CREATE TABLE backup AS TABLE marrow_digests"))
	requireSwap(t, store, firstID, types.Hash{1}, types.Hash{2}, nil)
	testnet.Must(0, server.Execute("TRUNCATE marrow_digests; INSERT INTO marrow_digests TABLE backup"))
	requireSwap(t, store, firstID, types.Hash{2}, types.Hash{3}, signer.ErrDigestMismatch)
}

func TestUnsafeServersAreRefused(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	server.Crash()
	server.Start("fsync=off")
	_, err := connectStore(t, server.URL, 0).LoadHalt()
	requireError(t, err, "fsync = off")
	server.Crash()
	server.RunProgram("touch", "data/standby.signal")
	server.Start()
	_, err = connectStore(t, server.URL, 0).LoadHalt()
	requireError(t, err, "read only")
}

func TestExistingTablesNeedOnlyRowPrivileges(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	requireDigest(t, connectStore(t, server.URL, 0), firstID, noDigest)
	testnet.Must(0, server.Execute(fmt.Sprintf(`REVOKE CREATE ON SCHEMA public FROM PUBLIC;
		CREATE USER restricted PASSWORD '%s';
		GRANT SELECT, INSERT, UPDATE, DELETE ON marrow_digests, marrow_halts TO restricted`, postgrestest.Password)))
	store := connectStore(t, strings.Replace(server.URL, postgrestest.User, "restricted", 1), 0)
	requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
	testnet.Must(0, store.StoreHalt([]byte{1}))
}

func TestErrorsHaveNoCredentials(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	password := "wrong " + postgrestest.Password
	requireFailure := func(url, expectedText string) {
		t.Helper()
		store := NewPostgreSQL(url, func() (string, error) { return password, nil }, types.Hash{})
		store.backend.(*postgreSQLStore).hasFailed = true
		_, err := store.LoadHalt()
		requireError(t, err, expectedText)
		text := fmt.Sprintf("%v %#v", err, err)
		if strings.Contains(text, postgrestest.Password) || strings.Contains(text, postgrestest.User) {
			t.Errorf("the error has a credential: %s", text)
		}
	}
	requireFailure(server.URL, "SQLSTATE 28P01")
	password = postgrestest.Password
	requireFailure(server.URL+"_missing", "SQLSTATE 3D000")
	requireFailure(server.URL+"?sslmode=verify-full", "refused TLS")
	requireFailure(server.URL+"?sslmode=unknown", "sslmode")
	server.Crash()
	requireFailure(server.URL, "connection refused")
}

func TestChangedPasswordNeedsNoRestart(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	password := "former"
	store := NewPostgreSQL(server.URL, func() (string, error) { return password, nil }, types.Hash{})
	defer store.Close()
	requireError(t, store.SwapDigest(firstID, noDigest, types.Hash{1}), "refused the login")
	password = postgrestest.Password
	requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
}

// responseFilter is a proxy's side towards the client. Before each write, it consumes a pending fault.
type responseFilter struct {
	net.Conn
	fault *atomic.Pointer[func(net.Conn)]
}

func (f responseFilter) Write(data []byte) (int, error) {
	if injectFault := f.fault.Swap(nil); injectFault != nil {
		(*injectFault)(f.Conn)
	}
	return f.Conn.Write(data)
}

// startProxy returns a URL that reaches server through a responseFilter.
func startProxy(t *testing.T, server *postgrestest.Server, fault *atomic.Pointer[func(net.Conn)]) string {
	listener := testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			upstream := testnet.Must(net.Dial("tcp", server.Address))
			go func() {
				defer upstream.Close()
				_, _ = io.Copy(upstream, client)
			}()
			go func() {
				defer client.Close()
				_, _ = io.Copy(responseFilter{client, fault}, upstream)
			}()
		}
	}()
	return strings.Replace(server.URL, server.Address, listener.Addr().String(), 1)
}

func TestSwapWithALostOrLateResponse(t *testing.T) {
	t.Parallel()
	var fault atomic.Pointer[func(net.Conn)]
	store := connectStore(t, startProxy(t, postgrestest.StartServer(t), &fault), 0)
	requireDigest(t, store, firstID, noDigest)
	for digest := range byte(2) {
		fault.Store(new(func(client net.Conn) { client.Close() }))
		requireSwap(t, store, firstID, types.Hash{digest}, types.Hash{digest + 1}, nil)
	}
	fault.Store(new(func(net.Conn) { <-t.Context().Done() }))
	requireError(t, store.SwapDigest(firstID, types.Hash{2}, types.Hash{3}), "has not answered")
	requireDigest(t, store, firstID, types.Hash{3})
}
