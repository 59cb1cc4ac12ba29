package main

import (
	"encoding/json"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/testing/chaos"
	"ordex.invalid/ordex.git/internal/tools/migrate"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

// jsonResult lists the results that --json prints.
type jsonResult interface {
	*workload.Result | workload.LoadResult | workload.ExportResult | workload.VerifyResult | chaos.CampaignResult |
		[]migrate.Finding | []migrate.TableResult
}

func registerJSONFlag(flags *pflag.FlagSet) *bool {
	return flags.Bool("json", false, "end the output with the result as one line of JSON")
}

func printJSONLine[T jsonResult](command *cobra.Command, isEnabled bool, result T) error {
	if !isEnabled {
		return nil
	}
	return json.NewEncoder(command.OutOrStdout()).Encode(result)
}
