package cli

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
)

type scopeAdviseCommand struct {
	Name        string        `arg:""`
	StrictShare string        `default:"99.9%" placeholder:"PERCENT" help:"Share of the receipts that should name the first step (default: 99.9%)."`
	Last        time.Duration `placeholder:"DURATION" help:"Use only the writes of this period, in whole minutes (default: 6h)."`
}

func (c *scopeAdviseCommand) Run(ctx context.Context, s *session) error {
	share, err := parsePercentage(c.StrictShare)
	if err != nil {
		return fmt.Errorf("--strict-share: %w", err)
	}
	argument := client.AdviceArgument{Name: c.Name, StrictShare: &share, Last: client.Duration(c.Last)}
	return printWith(s.PrintAdvice)(s.AdviseScope(ctx, argument))
}

// parsePercentage returns a fraction above 0 and at most 1. The sign is required, since 0.999 could mean either unit.
func parsePercentage(text string) (float64, error) {
	number, hasSign := strings.CutSuffix(strings.TrimSpace(text), "%")
	number = strings.TrimSpace(number)
	percent, err := strconv.ParseFloat(number, 64)
	if !hasSign || err != nil || strings.Trim(number, "0123456789.") != "" || percent < 1e-7 || percent > 100 {
		return 0, fmt.Errorf("invalid percentage %.32q: expected one above 0%% and at most 100%%, such as 99.9%%", text)
	}
	return math.Round(percent*1e7) / 1e9, nil
}
