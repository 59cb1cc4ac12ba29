// Package postgres starts a temporary PostgreSQL server: the reference for tests and the peer
// for benchmarks.
package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// BinaryDirectoryVariable names the environment variable with the directory of initdb and postgres.
const BinaryDirectoryVariable = "ORDEX_POSTGRES_BIN"

// ErrNotInstalled means that no PostgreSQL server binaries were found.
var ErrNotInstalled = errors.New("PostgreSQL is not installed: put postgres on PATH or set " + BinaryDirectoryVariable)

// Options configures a server.
type Options struct {
	// Settings are name=value pairs that override the defaults, such as "shared_buffers=8GB".
	// A benchmark sets shared_buffers above the size of its data.
	Settings []string
	// CommandPrefix is run in front of the postgres command, such as {"taskset", "-c", "0-11"}.
	CommandPrefix []string
	// Directory, unless empty, replaces the temporary directory. Its data is reopened, and outlasts Stop.
	Directory string

	// primary, unless nil, makes the server a standby.
	primary *Server
}

// Server is a running PostgreSQL with the C locale and the UTC time zone, listening on loopback.
type Server struct {
	// DSN is the connection URL of the superuser.
	DSN string

	directory string
	keepsData bool
	password  []byte
	ports     cluster.Ports
	child     *cluster.Child
	standbys  []*Server
	// launch starts the server with more settings than its options have.
	launch func(ctx context.Context, extraSettings []string) error
}

var defaultSettings = []string{
	"jit=off", "random_page_cost=1.1", "shared_buffers=256MB", "max_connections=500",
	"max_wal_size=8GB", "timezone=UTC", "unix_socket_directories=",
}

// Start initializes a server in a temporary directory and waits until it accepts connections.
// When the caller is root, the server runs as the user nobody.
func Start(ctx context.Context, options Options) (*Server, error) {
	binaryDirectory, err := FindBinaryDirectory()
	if err != nil {
		return nil, err
	}
	server := &Server{directory: options.Directory, keepsData: options.Directory != ""}
	if server.keepsData {
		err = os.MkdirAll(server.directory, 0o700)
	} else {
		server.directory, err = os.MkdirTemp("", "ordex-postgres-")
	}
	if err != nil {
		return nil, err
	}
	if err := server.start(ctx, binaryDirectory, options); err != nil {
		server.Stop()
		return nil, fmt.Errorf("start PostgreSQL from %s: %w", binaryDirectory, err)
	}
	return server, nil
}

// FindBinaryDirectory looks in ORDEX_POSTGRES_BIN, on PATH, and in Debian's directories.
func FindBinaryDirectory() (string, error) {
	if directory := os.Getenv(BinaryDirectoryVariable); directory != "" {
		return directory, nil
	}
	if path, err := exec.LookPath("postgres"); err == nil {
		path, err = filepath.EvalSymlinks(path)
		return filepath.Dir(path), err
	}
	if paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/postgres"); len(paths) > 0 {
		return filepath.Dir(slices.Max(paths)), nil
	}
	return "", ErrNotInstalled
}

func (s *Server) start(ctx context.Context, binaryDirectory string, options Options) error {
	passwordPath := filepath.Join(s.directory, "password")
	password, err := os.ReadFile(passwordPath)
	isNew := errors.Is(err, os.ErrNotExist)
	if isNew {
		password = []byte(rand.Text())
		err = os.WriteFile(passwordPath, password, 0o600)
	}
	if err != nil {
		return err
	}
	credential, err := transferToUnprivilegedUser(s.directory, passwordPath)
	if err != nil {
		return err
	}
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Dir = s.directory
		command.SysProcAttr = &syscall.SysProcAttr{Credential: credential}
		return command
	}
	if isNew {
		program, arguments := "initdb", []string{"--locale=C", "--encoding=UTF8", "--username=postgres", "--auth=scram-sha-256", "--pwfile=password"}
		if options.primary != nil {
			program, arguments = "pg_basebackup", []string{"--dbname=" + options.primary.DSN, "--write-recovery-conf", "--checkpoint=fast"}
			password = options.primary.password
		}
		output, err := newCommand(append([]string{filepath.Join(binaryDirectory, program), "--pgdata=data", "--no-sync"}, arguments...)...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%s: %w\n%s", program, err, output)
		}
	}

	address, err := s.ports.ReserveFreeAddress()
	if err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(address)
	s.password = password
	s.DSN = fmt.Sprintf("postgres://postgres:%s@%s/postgres?sslmode=disable", password, address)
	s.launch = func(ctx context.Context, extraSettings []string) error {
		arguments := slices.Concat(options.CommandPrefix, []string{filepath.Join(binaryDirectory, "postgres"), "-D", "data", "-h", host, "-p", port})
		for _, setting := range slices.Concat(defaultSettings, options.Settings, extraSettings) {
			arguments = append(arguments, "-c", setting)
		}
		logFile, err := os.Create(filepath.Join(s.directory, "postgres.log"))
		if err != nil {
			return err
		}
		defer logFile.Close()
		command := newCommand(arguments...)
		command.Stdout, command.Stderr = logFile, logFile
		s.child, err = cluster.StartChild(command, syscall.SIGQUIT)
		if err != nil {
			return err
		}
		return s.waitUntilReady(ctx, logFile.Name())
	}
	return s.launch(ctx, nil)
}

// Restart shuts the server down cleanly, and starts it with the settings of its options and extraSettings.
func (s *Server) Restart(ctx context.Context, extraSettings ...string) error {
	s.child.Stop(syscall.SIGINT, time.Minute)
	return s.launch(ctx, extraSettings)
}

func (s *Server) waitUntilReady(ctx context.Context, logPath string) error {
	for {
		connection, err := pgconn.Connect(ctx, s.DSN)
		if err == nil {
			return connection.Close(ctx)
		}
		select {
		case <-ctx.Done():
			return err
		case <-s.child.Exited():
			return fmt.Errorf("postgres exited:\n%s", cluster.ReadLogExcerpt(logPath))
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// transferToUnprivilegedUser gives paths to the user nobody and returns that user's credential,
// because PostgreSQL refuses to run as root. For any other caller it returns nil.
func transferToUnprivilegedUser(paths ...string) (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	account, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	userID, userErr := strconv.Atoi(account.Uid)
	groupID, groupErr := strconv.Atoi(account.Gid)
	err = errors.Join(userErr, groupErr)
	for _, path := range paths {
		err = errors.Join(err, os.Chown(path, userID, groupID))
	}
	return &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}, err
}

// GetUsage returns the resource use of the server and all its backends. ResidentBytes counts
// shared buffers once per backend that has touched them.
func (s *Server) GetUsage() (cluster.Usage, error) {
	total, err := cluster.GetUsageWithChildren(s.child.PID())
	for _, standby := range s.standbys {
		usage, standbyError := standby.GetUsage()
		total, err = total.Add(usage), errors.Join(err, standbyError)
	}
	return total, err
}

// Stop ends the server and deletes its temporary directory.
func (s *Server) Stop() {
	defer s.ports.Release()
	for _, standby := range s.standbys {
		standby.Stop()
	}
	if s.keepsData {
		if s.child != nil {
			s.child.Stop(syscall.SIGINT, time.Minute)
		}
		return
	}
	if s.child != nil {
		s.child.Stop(syscall.SIGQUIT, 10*time.Second)
	}
	_ = os.RemoveAll(s.directory)
}
