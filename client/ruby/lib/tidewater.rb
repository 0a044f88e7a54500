# frozen_string_literal: true

require 'json'
require 'net/http'
require 'openssl'
require 'securerandom'
require 'socket'

require_relative 'tidewater/batch_writer'
require_relative 'tidewater/batcher'
require_relative 'tidewater/bulk'
require_relative 'tidewater/bulk_call'
require_relative 'tidewater/cancellation'
require_relative 'tidewater/client'
require_relative 'tidewater/clock'
require_relative 'tidewater/errors'
require_relative 'tidewater/fence'
require_relative 'tidewater/follow_ups'
require_relative 'tidewater/forms'
require_relative 'tidewater/freshness'
require_relative 'tidewater/job'
require_relative 'tidewater/authority_file'
require_relative 'tidewater/node'
require_relative 'tidewater/nodes'
require_relative 'tidewater/outcomes'
require_relative 'tidewater/receipt'
require_relative 'tidewater/run'
require_relative 'tidewater/suspects'
require_relative 'tidewater/worker'

# A client of the Tidewater job queue. Begin with {Tidewater::Client}.
module Tidewater
  private_constant :Batcher, :BulkCall, :Cancellation, :Clock, :Fence, :FollowUps, :Forms, :Freshness
  private_constant :Node, :Nodes, :Outcomes, :Run, :Suspects
end
