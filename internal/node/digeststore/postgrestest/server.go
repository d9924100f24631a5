// Package postgrestest runs a real PostgreSQL server on loopback for one test.
package postgrestest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
)

// The credentials of the server's only user.
const (
	User     = "clearing_user"
	Password = "s3cret p@ss/word"
)

// RequireVariable, if set, makes a missing server program a failure instead of a skipped test.
const RequireVariable = "MARROW_REQUIRE_POSTGRESQL"

// Server has its files in a temporary directory.
type Server struct {
	// URL has no password.
	URL string
	// Address is the server's HOST:PORT.
	Address string

	t                   testing.TB
	programs, directory string
	port                int
	// credential is nil unless the test runs as root, as which PostgreSQL refuses to run.
	credential *syscall.Credential
	process    *exec.Cmd
}

// findPrograms returns the directory of initdb, which Debian does not put on PATH.
func findPrograms(t testing.TB) string {
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if path, err := exec.LookPath("initdb"); err == nil {
		paths = append(paths, path)
	}
	if len(paths) == 0 && os.Getenv(RequireVariable) != "" {
		t.Fatalf("%s is set, but PostgreSQL's initdb is not installed", RequireVariable)
	} else if len(paths) == 0 {
		t.Skip("PostgreSQL's initdb is not installed")
	}
	return filepath.Dir(paths[len(paths)-1])
}

// StartServer creates a database cluster, and runs it until the test ends.
func StartServer(t testing.TB) *Server {
	s := &Server{t: t, programs: findPrograms(t), port: testnet.Must(devnet.FindBasePort(1))}
	s.directory = testnet.Must(os.MkdirTemp("", "marrow-postgresql-"))
	t.Cleanup(func() {
		s.Crash()
		testnet.Must(0, os.RemoveAll(s.directory))
	})
	s.Address = fmt.Sprint("127.0.0.1:", s.port)
	s.URL = fmt.Sprintf("postgres://%s@%s/postgres", User, s.Address)
	if os.Getuid() == 0 {
		account := testnet.Must(user.Lookup("nobody"))
		userID, groupID := testnet.Must(strconv.Atoi(account.Uid)), testnet.Must(strconv.Atoi(account.Gid))
		s.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
		testnet.Must(0, os.Chown(s.directory, userID, groupID))
	}
	testnet.Must(0, os.WriteFile(filepath.Join(s.directory, "password"), []byte(Password), 0o644))
	s.RunProgram(filepath.Join(s.programs, "initdb"),
		"--no-sync", "--locale=C", "--auth=scram-sha-256", "--username="+User, "--pwfile=password", "data")
	s.Start()
	return s
}

func (s *Server) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Dir, command.SysProcAttr = s.directory, &syscall.SysProcAttr{Credential: s.credential}
	return command
}

// RunProgram runs a program as the server's account, in the parent of its directory "data".
func (s *Server) RunProgram(program string, arguments ...string) {
	if output, err := s.newCommand(program, arguments...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", program, err, output)
	}
}

// WriteFile creates a file that only the server's account can read, and returns its path. name is as in RunProgram.
func (s *Server) WriteFile(name string, content []byte) (path string) {
	path = filepath.Join(s.directory, name)
	testnet.Must(0, os.WriteFile(path, content, 0o600))
	if s.credential != nil {
		testnet.Must(0, os.Chown(path, int(s.credential.Uid), int(s.credential.Gid)))
	}
	return path
}

// Start runs the server with settings such as "fsync=off", and waits until it accepts connections.
func (s *Server) Start(settings ...string) {
	arguments := []string{"-D", "data", "-p", strconv.Itoa(s.port), "-h", "127.0.0.1", "-k", ""}
	for _, setting := range settings {
		arguments = append(arguments, "-c", setting)
	}
	s.process = s.newCommand(filepath.Join(s.programs, "postgres"), arguments...)
	s.process.Stderr = s.t.Output()
	testnet.Must(0, s.process.Start())
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	if err := devnet.WaitUntil(ctx, func() error { return s.Execute("SELECT 1") }); err != nil {
		s.t.Fatal(err)
	}
}

// Crash stops the server without a checkpoint, and discards the commits that it has not written.
func (s *Server) Crash() {
	if s.process != nil {
		testnet.Must(0, s.process.Process.Signal(syscall.SIGQUIT))
		_ = s.process.Wait() // The exit code is that of the signal.
		s.process = nil
	}
}

// Execute runs sql in a connection of its own.
func (s *Server) Execute(sql string) error {
	config := testnet.Must(pgconn.ParseConfig(s.URL))
	config.Password = Password
	connection, err := pgconn.ConnectConfig(s.t.Context(), config)
	if err != nil {
		return err
	}
	defer connection.Close(s.t.Context())
	return connection.Exec(s.t.Context(), sql).Close()
}
