module ordex.invalid/stacks

go 1.26.0
