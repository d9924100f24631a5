package digeststore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

const (
	retryInterval = 50 * time.Millisecond
	// retryDuration ends before Timeout, so that the error has the cause.
	retryDuration = Timeout - Timeout/6

	// The lock serializes nodes that start together. An existing table needs no privilege on its schema.
	// A session that commits without waiting for its disk and its synchronous replica could lose an acknowledged
	// swap. A value that the session has set also outlasts a reload of the server's configuration.
	// A stricter isolation level would fail a swap that has lost a race, in place of reporting a mismatch.
	// A session pooler refuses both settings as startup parameters.
	sessionSetup = `
		DO $$ BEGIN
			IF current_setting('fsync') = 'off' THEN RAISE 'the server has fsync = off'; END IF;
			IF to_regclass('marrow_digests') IS NULL OR to_regclass('marrow_halts') IS NULL THEN
				PERFORM pg_advisory_xact_lock(hashtext('marrow_digests'));
				CREATE TABLE IF NOT EXISTS marrow_digests (
					scope bytea, incarnation bytea, digest bytea NOT NULL, swap_id bytea NOT NULL,
					PRIMARY KEY (scope, incarnation)
				) WITH (fillfactor = 10);
				CREATE TABLE IF NOT EXISTS marrow_halts (scope bytea PRIMARY KEY, record bytea NOT NULL);
			END IF;
		END $$;
		SET default_transaction_isolation = 'read committed';
		SELECT set_config('synchronous_commit',
			CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false)`

	// A retry after a lost response finds its own swap_id. Another process with the same digests does not.
	insertDigest = `INSERT INTO marrow_digests AS stored VALUES ($1, $2, $3, $4) ON CONFLICT (scope, incarnation)
		DO UPDATE SET digest = excluded.digest WHERE stored.swap_id = excluded.swap_id`
	updateDigest = `UPDATE marrow_digests SET digest = $3, swap_id = $4
		WHERE scope = $1 AND incarnation = $2 AND (digest = $5 OR swap_id = $4)`
	deleteDigest = `DELETE FROM marrow_digests WHERE scope = $1 AND incarnation = $2 AND digest = $3`
	deleteOthers = `DELETE FROM marrow_digests WHERE scope = $1 AND incarnation NOT IN ($2, $3)`
	selectDigest = `SELECT digest FROM marrow_digests WHERE scope = $1 AND incarnation = $2`
	selectHalt   = `SELECT record FROM marrow_halts WHERE scope = $1`
	upsertHalt   = `INSERT INTO marrow_halts VALUES ($1, $2) ON CONFLICT (scope) DO UPDATE SET record = excluded.record`
)

var binaryFormat = []int16{1}

// postgreSQLStore has one connection, which it replaces after any error.
type postgreSQLStore struct {
	url          string
	readPassword func() (string, error)
	scope        types.Hash
	connection   *pgconn.PgConn
	// hasFailed ends the retries until the next success, so that a server which is down delays only one call.
	hasFailed bool
	// silentHostCount counts the calls that have timed out. Each makes the next connection begin one host later.
	silentHostCount int
}

// NewPostgreSQL returns the store of scope in the database at url, which has no password. It makes no request.
// readPassword is called for each connection, so that a password can change without a restart. It may return "".
func NewPostgreSQL(url string, readPassword func() (string, error), scope types.Hash) *Store {
	return newPersistent(&postgreSQLStore{url: url, readPassword: readPassword, scope: scope})
}

func (s *postgreSQLStore) openConnection(ctx context.Context) error {
	config, err := pgconn.ParseConfig(s.url)
	if invalid, isInvalid := errors.AsType[*pgconn.ParseConfigError](err); isInvalid {
		invalid.ConnString = "digest_store"
	}
	if err != nil {
		return err
	}
	if password, err := s.readPassword(); err != nil {
		return err
	} else if password != "" {
		config.Password = password
	}
	config.RuntimeParams["application_name"] = "marrow"
	rotateHosts(config, s.silentHostCount)
	// A replica can be behind its primary.
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	if s.connection, err = pgconn.ConnectConfig(ctx, config); err != nil {
		return err
	}
	return s.connection.Exec(ctx, sessionSetup).Close()
}

// rotateHosts moves the first host of config to the end, count times. A host can have one attempt with TLS and one without.
func rotateHosts(config *pgconn.Config, count int) {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	attempts, hostStarts := slices.Insert(config.Fallbacks, 0, first), []int{0}
	for index, attempt := range attempts[1:] {
		if attempt.Host != attempts[index].Host || attempt.Port != attempts[index].Port {
			hostStarts = append(hostStarts, index+1)
		}
	}
	start := hostStarts[count%len(hostStarts)]
	attempts = slices.Concat(attempts[start:], attempts[:start])
	config.Host, config.Port, config.TLSConfig = attempts[0].Host, attempts[0].Port, attempts[0].TLSConfig
	config.Fallbacks = attempts[1:]
}

func (s *postgreSQLStore) close() {
	if s.connection != nil {
		ctx, cancel := context.WithTimeout(context.Background(), retryInterval)
		defer cancel()
		_ = s.connection.Close(ctx) // It closes the socket also after an error.
		s.connection = nil
	}
}

// executeStatement takes an idempotent statement, whose first parameter is the scope.
func (s *postgreSQLStore) executeStatement(ctx context.Context, sql string, values ...[]byte) (*pgconn.Result, error) {
	values = slices.Insert(values, 0, s.scope[:])
	var firstFailureAt time.Time
	for {
		result := new(pgconn.Result)
		if s.connection == nil {
			result.Err = s.openConnection(ctx)
		}
		if result.Err == nil {
			result = s.connection.ExecParams(ctx, sql, values, nil, binaryFormat, binaryFormat).Read()
		}
		if result.Err == nil {
			s.hasFailed = false
			return result, nil
		}
		if ctx.Err() != nil {
			s.silentHostCount++
		}
		if s.close(); firstFailureAt.IsZero() {
			firstFailureAt = time.Now()
		}
		if s.hasFailed || ctx.Err() != nil || isPermanent(result.Err) || time.Since(firstFailureAt) > retryDuration {
			s.hasFailed = true
			return nil, describeFailure(result.Err)
		}
		time.Sleep(retryInterval)
	}
}

// isPermanent reports a refusal by the server, unless it is about the connection, resources or a shutdown.
func isPermanent(err error) bool {
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	return isRefusal && !slices.ContainsFunc([]string{"08", "53", "57"}, func(class string) bool {
		return strings.HasPrefix(refusal.Code, class)
	})
}

// describeFailure returns an error for logs and the status. It has neither the user's name nor, wrapped, the password.
func describeFailure(err error) error {
	connectErr, isConnectErr := errors.AsType[*pgconn.ConnectError](err)
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	switch {
	case isConnectErr && isRefusal:
		return fmt.Errorf("PostgreSQL has refused the login with SQLSTATE %.5s; its log has the reason", refusal.Code)
	case isConnectErr:
		err = connectErr.Unwrap()
	}
	return errors.New("PostgreSQL: " + strings.ReplaceAll(err.Error(), "\n", "; "))
}

func (s *postgreSQLStore) loadDigest(
	ctx context.Context,
	incarnation types.IncarnationID,
) (digest types.Hash, _ error) {
	result, err := s.executeStatement(ctx, selectDigest, incarnation[:])
	if err == nil && len(result.Rows) > 0 {
		copy(digest[:], result.Rows[0][0])
	}
	return digest, err
}

func (s *postgreSQLStore) swapDigest(
	ctx context.Context,
	incarnation types.IncarnationID,
	expected, next types.Hash,
) error {
	var result *pgconn.Result
	var err error
	expectedRowCount := int64(1)
	switch swapID, none := []byte(rand.Text()), (types.Hash{}); {
	case expected == none && next == none:
		result, err = s.executeStatement(ctx, selectDigest, incarnation[:])
		expectedRowCount = 0
	case expected == none:
		result, err = s.executeStatement(ctx, insertDigest, incarnation[:], next[:], swapID)
	case next == none:
		result, err = s.executeStatement(ctx, deleteDigest, incarnation[:], expected[:])
	default:
		result, err = s.executeStatement(ctx, updateDigest, incarnation[:], next[:], swapID, expected[:])
	}
	if err == nil && result.CommandTag.RowsAffected() != expectedRowCount {
		return signer.ErrDigestMismatch
	}
	return err
}

func (s *postgreSQLStore) revokeEntries(ctx context.Context, kept types.IncarnationID) error {
	_, err := s.executeStatement(ctx, deleteOthers, kept[:], idEntry[:])
	return err
}

func (s *postgreSQLStore) getAddress() string {
	address, err := url.Parse(s.url)
	if err != nil {
		return "PostgreSQL"
	}
	address.User = nil
	return address.String()
}

func (s *postgreSQLStore) loadHalt(ctx context.Context) ([]byte, error) {
	result, err := s.executeStatement(ctx, selectHalt)
	if err != nil || len(result.Rows) == 0 {
		return nil, err
	}
	return append([]byte{}, result.Rows[0][0]...), nil
}

func (s *postgreSQLStore) storeHalt(ctx context.Context, record []byte) error {
	_, err := s.executeStatement(ctx, upsertHalt, record)
	return err
}
