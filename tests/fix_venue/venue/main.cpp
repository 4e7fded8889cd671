// A FIX 4.4 venue for tests, with QuickFIX as its engine.
//
//     quickfix_venue VENUE_FILE [FIX44.xml]
//
// It listens on loopback, writes VENUE_FILE for an adapter, and prints "ready". An order rests,
// unless its venue_data has a script as for the simulated exchange. Each line of input is a command
// with one line as its answer, and the end of input stops it.
//
//   positions               ACCOUNT,SYMBOL,QUANTITY; for each net fill that is not zero
//   open, orders, requests  how many orders are open, or came, or how many messages did
//   playing                 how many open orders have steps of their scripts left
//   faults                  how many messages it rejected, or had a ClOrdID that was used before
//   sessions                how many are logged on
//   last                    the last order or amend, with | between its fields
//   fill QUANTITY           fills so much of every open order
//   cancel                  cancels every open order
//   undo QUANTITY           corrects the latest trade that stands, or with 0 busts it
//   outside QUANTITY TAG=VALUE|...    a trade of no order, on the drop copy alone
//   rest QUANTITY TAG=VALUE|...       an open order, of which nobody is told
//   hold, held, release     keeps cancels and amends unanswered, counts them, and carries them out
//   list                    answers each TradeCaptureReportRequest from now on
//   unlist                  rejects each OrderMassStatusRequest from now on
//   hangup SESSION          SESSION is `orders` or `drop_copy`
//   deaf SESSION            loses what comes in, until the connection ends
//   mute SESSION            loses what goes out, likewise
//   skip SESSION            loses the next message that comes in
//   lose SESSION            uses up a number for a message that it neither sends nor keeps
//   forget SESSION          hangs up, and forgets its numbers and stored messages
//   refuse SESSION, admit SESSION     hangs up and takes no call, or takes them again
//   numbers [LIST]          its last ExecID and next sequence numbers; LIST first sets them so
//   lenient                 takes tags and values that FIX 4.4 lacks
//   tls FILE                later calls need TLS; the file has its certificate and key
//
// QuickFIX's own acceptor would listen on every address, so the sockets are ours.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <quickfix/Parser.h>
#include <quickfix/Responder.h>
#include <quickfix/SessionFactory.h>
#include <quickfix/SessionSettings.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

#include "fix_venue/venue/book.h"

namespace test_venue {
namespace {

class Door final : public FIX::Responder {
public:
    explicit Door(FIX::Session* session) : session(session) {
        sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        socklen_t size = sizeof address;
        auto* name = reinterpret_cast<sockaddr*>(&address);
        if (bind(listener, name, size) != 0 || listen(listener, 8) != 0 ||
            getsockname(listener, name, &size) != 0) {
            throw std::runtime_error("can't listen");
        }
        port = ntohs(address.sin_port);
    }

    bool send(const std::string& text) override {
        if (!is_mute) output_ += text;
        flush();
        return true;
    }

    void disconnect() override {
        if (peer >= 0) close(peer);
        peer = -1;
        ssl_.reset();
        is_deaf = is_mute = false;
        output_.clear();
        parser_ = {};
    }

    void turn() {
        const int caller = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK);
        if (caller >= 0 && refuses) close(caller);
        if (caller >= 0 && !refuses) {
            session->disconnect();
            peer = caller;
            const int on = 1;
            setsockopt(peer, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
            if (tls) ssl_.reset(SSL_new(tls.get()), SSL_free);
            if (tls) SSL_set_fd(ssl_.get(), peer), SSL_set_accept_state(ssl_.get());
            session->setResponder(this);
        }
        if (peer < 0) return;
        std::array<char, 1 << 16> space;
        const ssize_t count = receive(space.data(), space.size());
        if (count == 0 || (count < 0 && errno != EAGAIN)) return session->disconnect();
        if (count > 0 && !is_deaf) parser_.addToStream(space.data(), count);
        for (std::string text; parser_.readFixMessage(text);) {
            if (!std::exchange(skips, false)) session->next(text, FIX::UtcTimeStamp());
        }
        if (peer >= 0) session->next();
        flush();
    }

    FIX::Session* session;
    int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    int peer = -1;
    int port = 0;
    bool refuses = false;
    bool is_deaf = false;
    bool is_mute = false;
    bool skips = false;
    std::shared_ptr<SSL_CTX> tls;

private:
    ssize_t receive(char* space, int size) {
        if (!ssl_) return recv(peer, space, size, 0);
        ERR_clear_error();
        const int count = SSL_read(ssl_.get(), space, size);
        if (count > 0) return count;
        const bool waits = SSL_get_error(ssl_.get(), count) == SSL_ERROR_WANT_READ;
        errno = EAGAIN;
        return waits ? -1 : 0;
    }

    void flush() {
        if (output_.empty()) return;
        const int size = static_cast<int>(output_.size());
        const ssize_t count =
            ssl_ ? SSL_write(ssl_.get(), output_.data(), size) : write(peer, output_.data(), size);
        if (count > 0) output_.erase(0, count);
    }

    std::shared_ptr<SSL> ssl_;
    FIX::Parser parser_;
    std::string output_;
};

// Its day ends twelve hours from now, so that no test meets QuickFIX's reset.
FIX::Dictionary settings_with(const char* dictionary) {
    FIX::UtcTimeStamp later;
    later += 12 * 3600;
    FIX::Dictionary settings;
    settings.setString("ConnectionType", "acceptor");
    settings.setString("StartTime", FIX::UtcTimeOnlyConvertor::convert(later));
    later += -1;
    settings.setString("EndTime", FIX::UtcTimeOnlyConvertor::convert(later));
    settings.setBool("UseDataDictionary", dictionary != nullptr);
    settings.setBool("ValidateUserDefinedFields", false);
    if (dictionary != nullptr) settings.setString("DataDictionary", dictionary);
    return settings;
}

std::shared_ptr<SSL_CTX> tls_from(const std::string& path) {
    std::shared_ptr<SSL_CTX> tls(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
    SSL_CTX_set_mode(tls.get(), SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
    SSL_CTX_use_certificate_chain_file(tls.get(), path.c_str());
    SSL_CTX_use_PrivateKey_file(tls.get(), path.c_str(), SSL_FILETYPE_PEM);
    return tls;
}

bool obey_at(Door& door, const std::string& verb) {
    if (verb == "deaf") return door.is_deaf = true;
    if (verb == "mute") return door.is_mute = true;
    if (verb == "skip") return door.skips = true;
    if (verb == "lose") {
        door.session->setNextSenderMsgSeqNum(door.session->getExpectedSenderNum() + 1);
        return true;
    }
    if (verb == "refuse" || verb == "admit") door.refuses = verb == "refuse";
    if (verb == "hangup" || verb == "refuse" || verb == "forget") door.session->disconnect();
    if (verb == "forget") door.session->reset();
    return verb == "hangup" || verb == "refuse" || verb == "forget" || verb == "admit";
}

Fields fields_in(std::istream& words) {
    Fields fields;
    for (int tag = 0; words >> tag && words.ignore();) std::getline(words, fields[tag], '|');
    return fields;
}

void set_numbers(std::istringstream list, Book& book, Door& orders, Door& drop_copy) {
    list >> book.reports;
    for (FIX::Session* session : {orders.session, drop_copy.session}) {
        int sender = 0;
        int target = 0;
        (list.ignore() >> sender).ignore() >> target;
        session->setNextSenderMsgSeqNum(sender);
        session->setNextTargetMsgSeqNum(target);
    }
}

std::string numbers_of(const Book& book, const Door& orders, const Door& drop_copy) {
    std::string list = std::to_string(book.reports);
    for (FIX::Session* session : {orders.session, drop_copy.session}) {
        list += "," + std::to_string(session->getExpectedSenderNum()) + "," +
                std::to_string(session->getExpectedTargetNum());
    }
    return list;
}

std::string obey(const std::string& line, Book& book, Door& orders, Door& drop_copy) {
    std::istringstream words(line);
    std::string verb;
    std::string argument;
    words >> verb >> argument;
    const std::map<std::string, long> counts{
        {"open", book.open_orders()},
        {"playing", book.playing()},
        {"orders", book.orders},
        {"requests", book.requests},
        {"faults", book.faults},
        {"held", book.held.size()},
        {"sessions", orders.session->isLoggedOn() + drop_copy.session->isLoggedOn()}};
    if (counts.count(verb) != 0) return std::to_string(counts.at(verb));
    if (verb == "positions") return book.positions();
    if (verb == "numbers") {
        if (!argument.empty()) set_numbers(std::istringstream(argument), book, orders, drop_copy);
        return numbers_of(book, orders, drop_copy);
    }
    if (verb == "last") {
        std::replace(book.last_order.begin(), book.last_order.end(), '\001', '|');
        return book.last_order;
    }
    if (verb == "undo") return book.undo(std::stol(argument)) ? "ok" : "no trade";
    if (verb == "fill") return book.fill_open(std::stol(argument)), "ok";
    if (verb == "outside") return book.trade_outside(fields_in(words), std::stol(argument)), "ok";
    if (verb == "rest") return book.rest(fields_in(words), std::stol(argument)), "ok";
    if (verb == "cancel") return book.cancel_open(), "ok";
    if (verb == "tls") return orders.tls = drop_copy.tls = tls_from(argument), "ok";
    if (verb == "lenient") return orders.session->setDataDictionaryProvider({}), "ok";
    if (verb == "hold") return book.holds = true, "ok";
    if (verb == "unlist") return book.lists_orders = false, "ok";
    if (verb == "list") return book.lists = true, "ok";
    if (verb == "release") return book.release_held(), "ok";
    return obey_at(argument == "orders" ? orders : drop_copy, verb) ? "ok" : "unknown command";
}

void write_venue_file(const char* path, const Door& orders, const Door& drop_copy) {
    umask(077);
    std::ofstream file(path);
    for (const Door* door : {&orders, &drop_copy}) {
        file << (door == &orders ? "[orders]" : "[drop_copy]")
             << "\naddress = \"127.0.0.1:" << door->port << "\"\nsender_comp_id = \""
             << door->session->getSessionID().getTargetCompID().getString()
             << "\"\ntarget_comp_id = \"VENUE\"\npassword = \"secret\"\n";
    }
}

void run(const char* venue_file, const char* dictionary) {
    const FIX::SessionID orders_id("FIX.4.4", "VENUE", "FIRM");
    const FIX::SessionID drop_id("FIX.4.4", "VENUE", "FIRM-DROP");
    Book book(orders_id, drop_id);
    FIX::MemoryStoreFactory stores;
    FIX::SessionFactory sessions(book, stores, nullptr);
    const std::unique_ptr<FIX::Session> first(
        sessions.create(orders_id, settings_with(dictionary)));
    const std::unique_ptr<FIX::Session> second(sessions.create(drop_id, settings_with(dictionary)));
    Door orders(first.get());
    Door drop_copy(second.get());
    write_venue_file(venue_file, orders, drop_copy);
    std::cout << "ready" << std::endl;
    for (std::string line;;) {
        std::array<pollfd, 3> ready{{{0, POLLIN}, {orders.peer, POLLIN}, {drop_copy.peer, POLLIN}}};
        poll(ready.data(), ready.size(), 2);
        orders.turn();
        drop_copy.turn();
        book.play_scripts();
        if (ready[0].revents == 0) continue;
        line.clear();
        for (char letter = 0; letter != '\n'; line += letter) {
            if (read(0, &letter, 1) != 1) return;
        }
        line.pop_back();
        std::cout << obey(line, book, orders, drop_copy) << std::endl;
    }
}

}  // namespace
}  // namespace test_venue

int main(int count, char** arguments) {
    if (count != 2 && count != 3) return 2;
    std::signal(SIGPIPE, SIG_IGN);
    try {
        test_venue::run(arguments[1], count == 3 ? arguments[2] : nullptr);
    } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        return 1;
    }
}
