<?php

// One web request, for NginxTest. It takes SERVER QUEUE PAYLOAD.

declare(strict_types=1);

require __DIR__ . '/php-vendor/autoload.php';

[, $server, $queue, $payload] = $argv;
(new Tidewater\Client($server, getenv('TIDEWATER_TOKEN')))->enqueue(new Tidewater\Job('t', $payload, queue: $queue));
