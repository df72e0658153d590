package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/tervola/quorate/internal/base/tlsreload"
)

// reloadOnHangup makes SIGHUP reload source, which is nil without TLS, instead of ending the process.
func reloadOnHangup(logger *slog.Logger, source *tlsreload.Source) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			if source == nil {
				logger.Info("ignored SIGHUP: it reloads only TLS files, and a change of the configuration needs a restart")
			} else if err := source.Reload(); err != nil {
				logger.Error("cannot reload the TLS files: the previous ones stay in use", "error", err)
			} else {
				logger.Info("reloaded the TLS files")
			}
		}
	}()
}
