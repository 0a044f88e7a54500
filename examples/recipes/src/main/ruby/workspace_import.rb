# frozen_string_literal: true

# Enqueues a workspace's history at a low priority. Run it as: ruby workspace_import.rb 127.0.0.1:7401 WORKSPACE
require 'cgi'
require 'tidewater'

# Returns once every job is saved. If it raises, call it again.
def import_history(tidewater, workspace, messages)
  messages.each_slice(5000) do |slice|
    saving = slice.map do |message|
      id = "#{CGI.escape(workspace)}/#{message}"
      tidewater.submit('index', message, queue: 'search', id:, tenant: workspace, priority: 'low')
    end
    saving.each(&:receipt)
  end
end

tidewater = Tidewater::Client.new(ARGV.fetch(0))
import_history(tidewater, ARGV.fetch(1), (1..6000).map { |number| "message-#{number}" })
tidewater.close
