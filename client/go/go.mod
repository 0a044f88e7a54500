module tidewater

go 1.19
