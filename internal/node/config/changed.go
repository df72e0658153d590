package config

import (
	"errors"
	"maps"

	"github.com/pelletier/go-toml/v2"
)

// ListChangedSettings returns the keys that differ from their defaults, with their values as a file would have them.
func (t *Tuning) ListChangedSettings() (map[string]any, error) {
	settings, err := encodeSettings(*t)
	defaults, defaultsErr := encodeSettings(NewDefaultTuning())
	maps.DeleteFunc(settings, func(key string, value any) bool { return value == defaults[key] })
	return settings, errors.Join(err, defaultsErr)
}

func encodeSettings(tuning Tuning) (settings map[string]any, err error) {
	text, err := toml.Marshal(tuning)
	if err == nil {
		err = toml.Unmarshal(text, &settings)
	}
	return settings, err
}
