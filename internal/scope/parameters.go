package scope

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// durationPattern matches a PostgreSQL interval setting, whose default unit is the millisecond.
var durationPattern = regexp.MustCompile(`^([0-9.]+)\s*([a-zµ]*)$`)

// collectParameters returns the parameters of a clause by their lower-case names, which must be among allowedNames.
func (c *compiler) collectParameters(list *parameterList, allowedNames ...string) map[string]*parameterSyntax {
	byName := map[string]*parameterSyntax{}
	for _, parameter := range list.Parameters {
		name := strings.ToLower(parameter.Name.Value)
		if !slices.Contains(allowedNames, name) {
			c.fail(parameter.Name.Pos, "unknown parameter %q: expected %s", parameter.Name.Value,
				strings.Join(allowedNames, " or "))
		}
		if byName[name] != nil {
			c.fail(parameter.Name.Pos, "parameter %s is repeated", name)
		}
		byName[name] = parameter
	}
	return byName
}

// getText returns the value in lower case, without quotes.
func (p *parameterSyntax) getText() string {
	return strings.ToLower(strings.TrimSpace(removeQuotes(p.Value.Value) + " " + p.Unit))
}

func removeQuotes(text string) string {
	if strings.HasPrefix(text, `'`) || strings.HasPrefix(text, `"`) {
		return text[1 : len(text)-1]
	}
	return text
}

// parseDuration returns the required parameter called name.
func (c *compiler) parseDuration(list *parameterList, byName map[string]*parameterSyntax, name string) time.Duration {
	parameter := byName[name]
	if parameter == nil {
		c.fail(list.Pos, "parameter %s is missing", name)
		return 0
	}
	text := parameter.getText()
	if match := durationPattern.FindStringSubmatch(text); match != nil {
		number, unit := match[1], match[2]
		if unit == "min" {
			unit = "m"
		} else if unit == "" && c.isPGD {
			unit = "ms"
		}
		text = number + unit
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 || duration > MaxDuration {
		c.fail(parameter.Value.Pos, "invalid duration %q: expected a positive value with a unit, such as 20ms, of at most %v",
			parameter.getText(), MaxDuration)
	}
	return duration
}

func (c *compiler) parseBoolean(parameter *parameterSyntax) bool {
	switch text := parameter.getText(); text {
	case "on", "yes":
		return true
	case "off", "no":
		return false
	default:
		value, err := strconv.ParseBool(text)
		if err != nil {
			c.fail(parameter.Value.Pos, "invalid %s %q: expected true or false", parameter.Name.Value, text)
		}
		return value
	}
}

// checkChoice accepts a nil parameter.
func (c *compiler) checkChoice(parameter *parameterSyntax, choices ...string) {
	if parameter != nil && !slices.Contains(choices, parameter.getText()) {
		c.fail(parameter.Value.Pos, "%s = %q is not supported: write %s, or omit it",
			parameter.Name.Value, parameter.getText(), strings.Join(choices, " or "))
	}
}

// parseTimer returns the timeout of a DEGRADE ON or ABORT ON clause.
func (c *compiler) parseTimer(list *parameterList) time.Duration {
	byName := c.collectParameters(list, "timeout", "require_write_lead")
	if parameter := byName["require_write_lead"]; parameter != nil && !c.parseBoolean(parameter) {
		c.fail(parameter.Value.Pos,
			"require_write_lead = false is not supported, because only the write leader degrades: write true, or omit it")
	}
	return c.parseDuration(list, byName, "timeout")
}

func (c *compiler) parseLagControl(list *parameterList) *LagControl {
	for _, parameter := range list.Parameters {
		if strings.EqualFold(parameter.Name.Value, "max_lag_size") {
			c.fail(parameter.Name.Pos, "max_lag_size is not supported, because lag is measured in time: write max_lag_time")
		}
	}
	byName := c.collectParameters(list, "max_lag_time", "max_commit_delay")
	return &LagControl{c.parseDuration(list, byName, "max_lag_time"), c.parseDuration(list, byName, "max_commit_delay")}
}
