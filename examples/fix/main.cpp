// Sends an order to gateway 0 with QuickFIX's initiator, and cancels it once it is New.
//
//     HEADROOM_SECRET=... example_fix HOST PORT [ACCOUNT SYMBOL PRICE]
//
// Beyond loopback it needs TLS: set HEADROOM_AUTHORITY to the path of the cluster's authority.crt.
#include <quickfix/Application.h>
#include <quickfix/MessageStore.h>
#include <quickfix/SSLSocketInitiator.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

#include <future>
#include <iostream>
#include <sstream>

namespace tag = FIX::FIELD;

class Trader : public FIX::NullApplication {
public:
    std::string account = "A006";
    std::string symbol = "ACME";
    std::string price = "99.5";
    std::promise<int> status;

private:
    void toAdmin(FIX::Message& message, const FIX::SessionID& /*session*/) override {
        if (message.getHeader().getField(tag::MsgType) != FIX::MsgType_Logon) return;
        message.setField(tag::Password, std::getenv("HEADROOM_SECRET"));
    }

    void onLogon(const FIX::SessionID& session) override {
        FIX::Message order = request(FIX::MsgType_NewOrderSingle, name_);
        order.setField(FIX::OrdType(FIX::OrdType_LIMIT));
        order.setField(tag::Price, price);
        order.setField(20002, "1000000");  // Wait up to a second for budget that is elsewhere.
        FIX::Session::sendToTarget(order, session);
    }

    void fromApp(const FIX::Message& reply, const FIX::SessionID& session) noexcept override {
        const char state =
            reply.isSetField(tag::OrdStatus) ? reply.getField(tag::OrdStatus)[0] : '?';
        if (state == FIX::OrdStatus_PENDING_NEW) {
            std::cout << "Pending New: approved\n";
        } else if (state == FIX::OrdStatus_NEW) {
            std::cout << "New: acknowledged\n";
            FIX::Message cancel = request(FIX::MsgType_OrderCancelRequest, name_ + "-cancel");
            cancel.setField(tag::OrigClOrdID, name_);
            FIX::Session::sendToTarget(cancel, session);
        } else if (state != FIX::OrdStatus_PENDING_CANCEL) {
            const bool cancelled = state == FIX::OrdStatus_CANCELED;
            const bool has_text = reply.isSetField(tag::Text);
            std::cout << (cancelled  ? "Canceled"
                          : has_text ? "Rejected: " + reply.getField(tag::Text)
                                     : reply.toString())
                      << '\n';
            status.set_value(cancelled ? 0 : 1);
        }
    }

    FIX::Message request(const char* type, const std::string& name) const {
        FIX::Message message;
        message.getHeader().setField(tag::MsgType, type);
        message.setField(tag::ClOrdID, name);
        message.setField(tag::Account, account);
        message.setField(tag::Symbol, symbol);
        message.setField(FIX::Side(FIX::Side_BUY));
        message.setField(tag::OrderQty, "10");
        message.setField(FIX::TransactTime());
        return message;
    }

    const std::string name_ =
        std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
};

int main(int count, char** arguments) {
    if ((count != 3 && count != 6) || std::getenv("HEADROOM_SECRET") == nullptr) {
        std::cerr << "usage: HEADROOM_SECRET=... example_fix HOST PORT [ACCOUNT SYMBOL PRICE]\n";
        return 2;
    }
    std::stringstream text;
    text << "[DEFAULT]\nConnectionType=initiator\nStartTime=00:00:00\nEndTime=00:00:00\n"
         << "HeartBtInt=30\nReconnectInterval=1\nUseDataDictionary=N\nResetOnLogon=Y\n"
         << "[SESSION]\nBeginString=FIX.4.4\nSenderCompID=default\nTargetCompID=HEADROOM0\n"
         << "SocketConnectHost=" << arguments[1] << "\nSocketConnectPort=" << arguments[2] << '\n';
    const char* authority = std::getenv("HEADROOM_AUTHORITY");
    Trader trader;
    if (count == 6) {
        trader.account = arguments[3];
        trader.symbol = arguments[4];
        trader.price = arguments[5];
    }
    FIX::MemoryStoreFactory store;
    FIX::SessionSettings settings(text);
    std::unique_ptr<FIX::Initiator> initiator;
    if (authority == nullptr) {
        initiator = std::make_unique<FIX::SocketInitiator>(trader, store, settings);
    } else {
        FIX::Dictionary defaults = settings.get();
        defaults.setString("CertificationAuthoritiesFile", authority);
        defaults.setInt("CertificateVerifyLevel", 1);
        settings.set(defaults);
        initiator = std::make_unique<FIX::SSLSocketInitiator>(trader, store, settings);
    }
    auto status = trader.status.get_future();
    initiator->start();
    const bool done = status.wait_for(std::chrono::seconds(30)) == std::future_status::ready;
    initiator->stop();
    if (!done) std::cerr << "No reply. If the Logon was refused, the gateway's log says why.\n";
    return done ? status.get() : 1;
}
