package command

import (
	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/lab/inject"
)

// newProxyCommand returns the child process that forwards a share of the impaired links.
func newProxyCommand() *cobra.Command {
	var conditionsPath string
	command := &cobra.Command{
		Use:    "proxy ROUTES.json",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			routes, err := home.ParseFile(arguments[0], func(data []byte) (routes []inject.Route, err error) {
				err = strictjson.Decode(data, &routes)
				return routes, err
			})
			if err != nil {
				return err
			}
			watcher, err := inject.WatchConditions(command.Context(), conditionsPath)
			if err != nil {
				return err
			}
			return inject.RunProxy(command.Context(), watcher, routes)
		},
	}
	command.Flags().StringVar(&conditionsPath, "conditions", "", "file with the active faults")
	return command
}
