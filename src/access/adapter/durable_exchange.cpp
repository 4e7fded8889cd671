#include "adapter/durable_exchange.h"

#include <fcntl.h>

#include <random>

#include "base/descriptor.h"
#include "base/system_failure.h"
#include "config/files.h"

namespace headroom::adapter {
namespace {

constexpr std::uint64_t file_version = 1;
constexpr std::size_t input_bytes_max = 32 << 20;
constexpr std::size_t unwritten_bytes_max = 64 << 10;

struct Checkpoint {
    std::uint64_t version = file_version;
    Instant taken;
    std::uint64_t seed = 0;
    Buffer books;
};

struct InputHeader {
    Instant now;
    NodeId from;
    std::uint32_t size = 0;
    MessageType type = 0;
    std::uint16_t is_tick = 0;
};

class LoggedExchange final : public DurableExchange, private Host {
public:
    LoggedExchange(Host& host, std::filesystem::path path, Factory factory)
        : host_(host), path_(std::move(path)), factory_(std::move(factory)) {}

    Result<> recover(Instant now) {
        if (!std::filesystem::exists(path_)) return begin(now, factory_(*this)->save(now));
        const auto contents = config::read_file(path_);
        if (!contents) return tl::unexpected(contents.error());
        Bytes rest(reinterpret_cast<const std::uint8_t*>(contents->data()), contents->size());
        Checkpoint start;
        if (!wire::take(rest, start) || start.version != file_version) {
            return failure("{}: is damaged, or from another version", path_.string());
        }
        if (auto loaded = load(start); !loaded) return loaded;
        return begin(now, exchange_->save(replay(start.taken, rest)));
    }

    Result<> checkpoint(Instant now) override { return begin(now, exchange_->save(now)); }

    void sync() override {
        write_inputs();
        if (fdatasync(file_.get()) != 0) {
            throw std::runtime_error(path_.string() + ": " + last_error());
        }
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        wire::put(unwritten_, InputHeader{now, from, static_cast<std::uint32_t>(frame.body.size()),
                                          frame.type});
        wire::put_bytes(unwritten_, frame.body.data(), frame.body.size());
        exchange_->on_message(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        // A checkpoint stops the exchange, and gains nothing while its inputs are still open
        // orders.
        const std::size_t books_bytes = std::max(checkpoint_bytes_, exchange_->saved_bytes_min());
        if (input_bytes_ > std::max(input_bytes_max, 2 * books_bytes)) {
            if (auto taken = checkpoint(now); !taken) throw std::runtime_error(taken.error());
        }
        wire::put(unwritten_, InputHeader{.now = now, .is_tick = 1});
        if (unwritten_.size() > unwritten_bytes_max) write_inputs();
        return exchange_->on_tick(now);
    }

private:
    // The live exchange restarts from the checkpoint too, or its unsaved details would make it
    // differ from a replay.
    Result<> begin(Instant now, Buffer books) {
        const Checkpoint start{file_version, now, host_.random(), std::move(books)};
        const Buffer bytes = wire::encode(start);
        const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
        if (auto saved = config::replace_file(path_, text, config::Readers::owner); !saved)
            return saved;
        file_ = Descriptor(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
        if (!file_) return system_failure(path_);
        unwritten_.clear();
        input_bytes_ = 0;
        checkpoint_bytes_ = bytes.size();
        return load(start);
    }

    Result<> load(const Checkpoint& start) {
        random_.seed(start.seed);
        exchange_ = factory_(*this);
        return exchange_->restore(start.taken, start.books)
            .map_error([&](const std::string& error) {
                return fmt::format("{}: {}", path_.string(), error);
            });
    }

    // Returns the time of the last whole input.
    Instant replay(Instant last, Bytes rest) {
        replaying_ = true;
        InputHeader input;
        while (wire::take(rest, input) && input.now != Instant{} && input.size <= rest.size()) {
            if (input.is_tick) {
                exchange_->on_tick(input.now);
            } else {
                exchange_->on_message(input.now, input.from, {input.type, rest.first(input.size)});
            }
            rest = rest.subspan(input.size);
            last = input.now;
        }
        replaying_ = false;
        return last;
    }

    void write_inputs() {
        for (Bytes rest = unwritten_; !rest.empty();) {
            const ssize_t count = write(file_.get(), rest.data(), rest.size());
            if (count < 0) throw std::runtime_error(path_.string() + ": " + last_error());
            rest = rest.subspan(count);
        }
        input_bytes_ += unwritten_.size();
        unwritten_.clear();
    }

    void send_frame(NodeId to, Frame frame) override {
        if (replaying_) return;
        write_inputs();
        host_.send_frame(to, frame);
    }
    void reject_frame() override {
        if (!replaying_) host_.reject_frame();
    }
    void log(Severity severity, std::string_view text) override {
        if (!replaying_) host_.log(severity, text);
    }
    void trace(const Trace& event) override {
        if (!replaying_) host_.trace(event);
    }
    std::uint64_t random() override { return random_(); }
    std::int64_t wall_ns() override { return host_.wall_ns(); }

    Host& host_;
    std::filesystem::path path_;
    Factory factory_;
    std::unique_ptr<venue::Exchange> exchange_;
    std::mt19937_64 random_;
    Descriptor file_;
    Buffer unwritten_;
    std::size_t input_bytes_ = 0;
    std::size_t checkpoint_bytes_ = 0;
    bool replaying_ = false;
};

}  // namespace

Result<std::unique_ptr<DurableExchange>> DurableExchange::open(Host& host, Instant now,
                                                               const std::filesystem::path& path,
                                                               Factory factory) {
    auto exchange = std::make_unique<LoggedExchange>(host, path, std::move(factory));
    if (auto recovered = exchange->recover(now); !recovered)
        return tl::unexpected(recovered.error());
    return exchange;
}

}  // namespace headroom::adapter
