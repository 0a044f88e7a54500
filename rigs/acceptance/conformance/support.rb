# frozen_string_literal: true

# What the Ruby programs share. It loads the gem that the tests installed beside them.

Gem.paths = { 'GEM_HOME' => File.join(__dir__, 'gems') }
require 'tidewater'

$stdout.sync = true

# No thread of the client may end with an error, as that ends the process under this setting.
Thread.abort_on_exception = true

def say(*words) = $stdout.write("#{words.join(' ')}\n")

def kind_of(error) = error.class.name.delete_prefix('Tidewater::')
