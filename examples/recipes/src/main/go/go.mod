module recipes

go 1.19

require tidewater v0.0.0

replace tidewater => ../../../../../client/go
