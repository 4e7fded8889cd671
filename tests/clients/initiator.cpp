#include "clients/initiator.h"

#include <quickfix/Application.h>
#include <quickfix/DataDictionary.h>
#include <quickfix/MessageStore.h>
#include <quickfix/Parser.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

#include <mutex>
#include <sstream>

namespace headroom {
namespace {

FIX::SessionSettings settings_for(int port, bool resets_at_logon, const std::string& target) {
    std::stringstream text;
    text << "[DEFAULT]\nConnectionType=initiator\nStartTime=00:00:00\nEndTime=00:00:00\n"
            "HeartBtInt=30\nReconnectInterval=1\nUseDataDictionary=N\nSocketNodelay=Y\n"
            "[SESSION]\nBeginString=FIX.4.4\nSenderCompID=default\nTargetCompID="
         << target << "\nSocketConnectHost=127.0.0.1\nSocketConnectPort=" << port
         << "\nResetOnLogon=" << (resets_at_logon ? "Y\n" : "N\n");
    return FIX::SessionSettings(text);
}

}  // namespace

class Initiator::Application final : public FIX::NullApplication {
public:
    Application(std::string secret, const FIX::SessionSettings& settings)
        : secret(std::move(secret)), initiator(*this, store, settings) {}

    void toAdmin(FIX::Message& message, const FIX::SessionID& /*session*/) override {
        if (message.getHeader().getField(FIX::FIELD::MsgType) != FIX::MsgType_Logon) return;
        message.setField(FIX::FIELD::Password, secret);
    }
    void fromApp(const FIX::Message& message, const FIX::SessionID& /*session*/) noexcept override {
        FixFields fields;
        for (const auto& field : message.getHeader()) fields[field.getTag()] = field.getString();
        for (const auto& field : message) fields[field.getTag()] = field.getString();
        const std::lock_guard<std::mutex> lock(mutex);
        received.push_back(std::move(fields));
    }

    std::string secret;
    std::mutex mutex;
    std::vector<FixFields> received;
    FIX::MemoryStoreFactory store;
    FIX::SocketInitiator initiator;
};

Initiator::Initiator(int port, const std::string& secret, bool resets_at_logon,
                     const std::string& target)
    : application_(
          std::make_unique<Application>(secret, settings_for(port, resets_at_logon, target))) {
    application_->initiator.start();
}

Initiator::~Initiator() { application_->initiator.stop(); }

bool Initiator::logged_on() const { return application_->initiator.isLoggedOn(); }

void Initiator::send(const std::string& type, const FixFields& fields,
                     const std::vector<FixFields>& legs) {
    FIX::Message message;
    message.getHeader().setField(FIX::FIELD::MsgType, type);
    for (const auto& field : fields) {
        FIX::FieldMap& part = FIX::Message::isHeaderField(field.first)
                                  ? static_cast<FIX::FieldMap&>(message.getHeader())
                                  : message;
        part.setField(field.first, field.second);
    }
    for (const FixFields& leg : legs) {
        FIX::Group group(FIX::FIELD::NoLegs, FIX::FIELD::LegSymbol);
        for (const auto& field : leg) group.setField(field.first, field.second);
        message.addGroup(group);
    }
    FIX::Session::sendToTarget(message, *application_->initiator.getSessions().begin());
}

std::vector<FixFields> Initiator::received() const {
    const std::lock_guard<std::mutex> lock(application_->mutex);
    return application_->received;
}

std::vector<std::string> validate_fix(const std::string& stream,
                                      const std::string& dictionary_file) {
    const FIX::DataDictionary dictionary(dictionary_file);
    FIX::Parser parser;
    parser.addToStream(stream);
    std::vector<std::string> verdicts;
    for (std::string text; parser.readFixMessage(text);) {
        try {
            dictionary.validate(FIX::Message(text, dictionary));
            verdicts.emplace_back("valid");
        } catch (const FIX::Exception& error) {
            verdicts.push_back(error.what() + (": " + text));
        }
    }
    return verdicts;
}

}  // namespace headroom
