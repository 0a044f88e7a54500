<?php

declare(strict_types=1);

namespace Tidewater;

enum Priority: string
{
    case High = 'high';
    case Normal = 'normal';
    case Low = 'low';
}
