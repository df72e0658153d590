package clientlistener

// GetIdentifiedLimit returns the number of connections that may be charged to users.
func (l *Limits) GetIdentifiedLimit() int { return l.identified.Limit }

// CountIdentified returns the number of connections that are charged to users.
func (l *Limits) CountIdentified() int { return l.identified.GetTotal() }
