// Package gateway runs the process that serves SQL clients. It holds no durable state.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/reload"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/pgwire"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

// Run serves clients until ctx ends, and then drains.
func Run(ctx context.Context, config Config) error {
	config.applyDefaults()
	memory, err := planMemory(config.MemoryLimit, &config.KV)
	if err != nil {
		return err
	}
	if config.MaxConnectionCount > memory.maxConnectionCount {
		config.MaxConnectionCount = memory.maxConnectionCount
		slog.Info("--max-connections is reduced to fit --memory-limit", "count", config.MaxConnectionCount)
	}
	tempDirectory, err := config.openTempDirectory()
	if err != nil {
		return err
	}
	serverConfig, err := newServerConfig(config)
	if err != nil {
		return err
	}
	if len(config.MetaAddresses) == 0 {
		return errors.New("--meta is required")
	}
	memory.requestHugePages()
	listener, err := machine.Listen(config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	defer listener.Close()
	node, err := transport.NewNode(config.Config)
	if err != nil {
		return err
	}
	defer node.Close()
	client, err := kv.Open(ctx, node, config.KV)
	if ctx.Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	defer client.Close()
	stopAgent, err := startAgent(ctx, config, client)
	if err != nil {
		return err
	}
	defer stopAgent()

	engine := session.NewEngine(client, session.Config{
		PoolBytes: memory.poolBytes, PlanCacheBytes: memory.planCacheBytes, TempDirectory: tempDirectory,
		MaxActiveQueryCount: config.getMaxActiveQueryCount(), CoreCount: machine.GetCoreCount(), SlowQueryThreshold: config.SlowQueryThreshold,
	})
	server := pgwire.NewServer(engine, serverConfig)
	defer memory.apply(engine.GetMemoryPool())()
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { engine.RunCleanup(ctx) })
	background.Go(func() { engine.RunMigration(ctx) })
	background.Go(func() { engine.RunArchiving(ctx) })
	if !config.DisableSampling {
		background.Go(func() { engine.RunSampling(ctx) })
	}
	slog.Info("gateway accepts clients", "address", listener.Addr().String(), "tls", serverConfig.TLS != nil)
	if config.SetAvailabilityCheck != nil {
		config.SetAvailabilityCheck(func(ctx context.Context) error { return checkAvailability(ctx, client.Mirror) })
	}
	if config.Ready != nil {
		config.Ready()
	}
	server.Serve(ctx, listener.(*net.TCPListener))
	return nil
}

// newServerConfig loads the secrets. Beyond loopback, TLS and a password are required unless Insecure is set.
func newServerConfig(config Config) (result pgwire.Config, err error) {
	if err := config.CheckListenAddress(config.ListenAddress); err != nil {
		return result, err
	}
	isExposed := (&transport.Config{Insecure: config.Insecure}).CheckListenAddress(config.ListenAddress) != nil
	result = pgwire.Config{RequireTLS: isExposed, MaxConnectionCount: config.MaxConnectionCount, DrainDelay: config.DrainDelay, DrainTimeout: config.DrainTimeout}
	if config.CertsDirectory != "" {
		credentials, err := certs.Load(config.CertsDirectory)
		if err != nil {
			return result, err
		}
		result.TLS = credentials.NewServerConfig(tls.NoClientCert)
	}
	if config.PasswordFile == "" {
		if isExposed {
			return result, errors.New("refusing to listen beyond loopback without a password: set --password-file or --insecure")
		}
		return result, nil
	}
	password, err := reload.New(func() (string, error) { return readPassword(config.PasswordFile) })
	result.GetPassword = password.Get
	return result, err
}

func readPassword(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read --password-file: %w", err)
	}
	password := strings.TrimRight(string(content), "\r\n")
	if password == "" {
		return "", fmt.Errorf("--password-file %s is empty", path)
	}
	return password, nil
}
