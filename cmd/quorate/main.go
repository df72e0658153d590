// Command quorate is the Quorate database server and its command-line tools.
package main

import "github.com/tervola/quorate/internal/cli"

func main() {
	const description = "A replicated database in which every commit states the durability rule that it met."
	cli.Run("quorate", description, new(cli.Commands))
}
