package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/base/certs"
)

func newCertsCommand() *cobra.Command {
	var (
		directory    string
		hosts        []string
		validityDays uint16
	)
	command := &cobra.Command{
		Use:   "certs --certs-dir DIR [--hosts NAME,...]",
		Short: "Create or renew the TLS certificates of a cluster",
		Long: `Writes a certificate authority (ca.crt, ca.key), one certificate for all nodes (node.crt, node.key),
and one that can only read /metrics (monitor.crt, monitor.key).
An existing ca.key is kept, so running the command again renews the last two.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := certs.Generate(directory, hosts, time.Duration(validityDays)*24*time.Hour); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), `Wrote the certificates to %s.
Copy ca.crt, node.crt and node.key to every machine, and start each process with --certs-dir.
Give ca.crt to SQL clients, and monitor.crt and monitor.key to the metrics collector.
Keep ca.key private: only renewal needs it.
`, directory)
			return err
		},
	}
	command.Flags().StringVar(&directory, "certs-dir", "", "output directory")
	command.Flags().StringSliceVar(&hosts, "hosts", nil, "host names and IP addresses that SQL and HTTP clients connect to, besides loopback (default: those of the existing node.crt)")
	command.Flags().Uint16Var(&validityDays, "validity-days", 5*365, "lifetime of the node certificate")
	cobra.CheckErr(command.MarkFlagRequired("certs-dir"))
	return command
}
