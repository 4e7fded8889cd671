#include "servers.h"

#include <thread>

namespace headroom::redis {
namespace {

// Amounts stay strings, which Lua would otherwise have to print again for each call.
constexpr const char* script = R"(
local call, first_byte, minus = redis.call, string.byte, 45
local verdicts, count = {}, 0
for i = 1, #KEYS do
    local left = call('INCRBY', KEYS[i], ARGV[i])
    if first_byte(ARGV[i]) == minus then
        count = count + 1
        verdicts[count] = left >= 0 and '1' or '0'
        if left < 0 then call('DECRBY', KEYS[i], ARGV[i]) end
    end
end
return table.concat(verdicts))";

Context connect_when_up(const std::string& socket) {
    for (int attempt = 0; attempt < 2000; ++attempt) {
        Context context(redisConnectUnix(socket.c_str()), redisFree);
        if (context && context->err == 0) return context;
        std::this_thread::sleep_for(10ms);
    }
    throw std::runtime_error("redis-server did not start:\n" + cluster::log_tail(socket + ".log"));
}

Reply checked(const Context& context, void* answer) {
    Reply reply(static_cast<redisReply*>(answer), freeReplyObject);
    if (!reply) throw std::runtime_error(context->errstr);
    if (reply->type == REDIS_REPLY_ERROR) throw std::runtime_error(reply->str);
    return reply;
}

}  // namespace

Servers::Servers(const std::filesystem::path& folder, std::uint32_t count,
                 std::span<const int> cpus, std::span<const Money> limits) {
    for (std::uint32_t server = 0; server < count; ++server) {
        const std::string& socket = sockets_.emplace_back(folder / fmt::format("redis{}", server));
        cluster::Launch launch{
            .command = {"redis-server", "--port", "0", "--unixsocket", socket, "--dir", folder,
                        "--save", "", "--appendonly", "no", "--latency-tracking", "no",
                        "--slowlog-log-slower-than", "-1"},
            .log = socket + ".log"};
        if (!cpus.empty()) launch.cpus = {cpus[server % cpus.size()]};
        auto child = cluster::Child::start(launch);
        if (!child) throw std::runtime_error(child.error());
        children_.push_back(std::move(*child));
    }
    for (std::uint32_t server = 0; server < count; ++server) load(server, limits);
}

void Servers::load(std::size_t server, std::span<const Money> limits) {
    const Context context = connect_when_up(sockets_[server]);
    digest_ = checked(context, redisCommand(context.get(), "SCRIPT LOAD %s", script))->str;
    for (std::size_t account = server; account < limits.size(); account += count()) {
        checked(context,
                redisCommand(context.get(), "SET %lu %ld", account, limits[account].micros));
    }
}

Context Servers::connect_without_blocking(std::size_t server) const {
    Context context(redisConnectUnixNonBlock(sockets_[server].c_str()), redisFree);
    if (!context) throw std::bad_alloc();
    if (context->err != 0) throw std::runtime_error(context->errstr);
    return context;
}

}  // namespace headroom::redis
