package client

import "github.com/tervola/quorate/internal/api"

// Consumer is a named consumer of the change feed; see ChangesQuery.Consumer.
type Consumer = api.Consumer
