package cli

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
)

const takeOverFlag = "--take-over"

// restartOnSignal makes SIGUSR2 run this process's command line again, with whatever binary has its path by then.
func restartOnSignal(logger *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR2)
	executable, pathErr := os.Executable() // On Linux the result changes once the file is replaced.
	if found, err := exec.LookPath(os.Args[0]); err == nil {
		executable = found
		pathErr = nil // It may be a symbolic link that an upgrade changes.
	}
	go func() {
		for range signals {
			err := pathErr
			if err == nil {
				err = startSuccessor(executable, os.Args[1:])
			}
			if err != nil {
				logger.Error("cannot start another router", "error", err)
			}
		}
	}()
}

// startSuccessor goes through a shell that exits at once, because systemd notices the exit only of its own children.
func startSuccessor(executable string, arguments []string) error {
	if !slices.Contains(arguments, takeOverFlag) {
		arguments = append(slices.Clone(arguments), takeOverFlag)
	}
	shell := exec.Command("/bin/sh", append([]string{"-c", `"$0" "$@" &`, executable}, arguments...)...)
	shell.Stdout = os.Stdout
	shell.Stderr = os.Stderr
	return shell.Run()
}

// notifyMainProcess tells systemd, if that has started this process, to supervise pid instead. See sd_notify(3).
func notifyMainProcess(pid int) error {
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return nil
	}
	connection, err := net.DialUnix("unixgram", nil, &net.UnixAddr{Net: "unixgram", Name: path})
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "MAINPID=%d", pid)
	return err
}
